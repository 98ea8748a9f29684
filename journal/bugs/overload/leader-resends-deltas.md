# The leader sent earlier table changes twice, and a creation sent too many tables to clients

**Found by** `control_traffic_is_bounded_in_every_phase`, once format version 5 had made the table slightly larger.

**Symptom.** Clients got 1,536 KiB at a creation (limit 1,500), and the leader handled 1,010 KiB after a machine's loss (limit 1,000).

**Wrong guess.** That the new format was the cause. Release `0bea083a` had 1,500 and 982 KiB with the test's seed, and exceeded both limits with seeds 2 and 3.

**Cause.** With an urgent change, the leader also sent each child of the tree's root every earlier delta that it had not seen acknowledged. The root had already sent those.

**Fix.** The root's children get only the last delta from the leader, and a creation sends its table to five nodes in each round instead of eight.
Seeds 1 to 3 then had 1,289 to 1,350 KiB, and 772 to 896 KiB. A machine's return still takes up to 997 KiB with seed 3.
