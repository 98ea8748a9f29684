# A hung step actor triples each node's memory

**Found by** a model that tested large Python step models. It is open, and has no test.

**Symptom.** Four nodes run two components of 600 and 400 actors, with eight votes of 32 kB each. One actor of the second hangs at step 5. The largest node takes 1.4 to 1.8 GiB,
against 0.6 without the hang, and 0.9 with it at `2330046f`. No result is wrong.

**Cause, by reading.** Probably [the fix for parked votes](votes-beyond-the-window-are-parked.md); it was not bisected. The waiting votes count as regular, so `extend_vote_windows`
extends their lanes while the other component fills them. The bound is `shard_inbox_bytes` for each shard.

**To try.** Count only the votes of steps that have not stopped, or bound a node's total.
