# Limits that remain in the guarantees

A review by a model listed the places where the manual promises less than "nothing accepted is lost, and one actor stops no other".
Those that were bugs have their own `bug-*.md`, or are known issues in the README. These remain, for the reason given.

| Limit | Why it stays |
|-|-|
| A wrong `declare-lost` beside an old disk loses commits | The declaration removes the only machine that knows better. Those are two faults. `launch` declares only a host that its allocation no longer has, whose disk it could never reach. |
| Old copies of all disks pass for a power loss | No machine has any later information. Only a client that outlives them can notice, and one whose inbox has diverged does. |
| Two containers on one host count as two machines, and network block devices as local disks | A process cannot see which hardware its kernel or its block device shares. `--machine` states it. |
| A final checkpoint has one copy | It is on the storage that the user chose for the run's results, and the hosts' disks end with the allocation. |
| A handler's direct side effects can repeat | An outside effect and a commit cannot be atomic. `emit` is the exactly-once path. |
| A restore, or `--abandon`, discards what followed the checkpoint | The user asks for that. |
| A reply to a request that was dropped, or whose client has restarted, is discarded | Nobody is left to receive it. An output is the durable form. |
| A paced turn or a step waits for its slowest recipient | Its sends commit together, and memory is bounded. |
| A Python node computes one turn at a time | The interpreter's lock and its process-wide state allow nothing else with reproducible results. |
| A handler that crashes takes its node down | Handlers run in the node's process. Nothing is lost, and the actor is then suspended. |
| Installed libraries, and files that native code opens, do not count as code | They cannot be enumerated, and hosts legitimately differ in them. |

Not settled: a late step actor still delays its node's cohort by up to 800 ms, and a recipient past its parking quota is still held
for all senders of a node. No fix has been tried for either.
