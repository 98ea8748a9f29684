# Rack seeds failed more than a fifth of the machines

**Found by** three stalls in unused seeds of `--racks`, all without labels.

**Causes.** The fault's size was a fifth of the highest machine index, and an added machine skips indexes. So three of nine machines failed, and eight shards lost both copies.

In the other two, two of six machines had been destroyed, and the fifth, rounded up, took two of the remaining four. With survivors 1, 2, 4 and 5, no choice of
controller members survives the loss of either pair. With 1, 3, 4 and 5, three members would. That was rejected: three members need an operator after a power loss with one machine gone, and four do not.

**Fix.** The fault counts existing machines, and takes half of the survivors, or one of two racks, only if `status` lists that as survived. A fourth seed had lost one of two machines. The system is unchanged.

**Tests.** Those of `rack_schedule.rs`.
