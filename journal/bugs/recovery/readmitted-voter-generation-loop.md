# A returning voter was admitted and excluded every 50 ms

**Found by** the simulator, in the `--histories` seed 71001027.

**Symptom.** One of two machines ran on an empty disk for 0.4 s, and then on its own again. The survivor admitted it and started a generation
that listed it as lost, on every tick for 100 s. No shard recovered, and the loop used a quarter of all generation numbers.

**Cause.** The quorum's list of lost voters followed the table only at each tick. The admission relied on the voter's loss, and so asked for a
generation. With a fast disk, that also committed without the voter before the next tick, which therefore always found it lost.

**Fix.** Applying a lost voter's admission removes it from that list at once. The next commit needs its acknowledgement.
This only makes quorums stricter.

**Cost.** None known. Such a return can still take one more generation.

**Test.** `readmitted_voter_is_not_excluded_repeatedly`.
