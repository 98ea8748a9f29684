# An old disk took a repaired replacement for a new loss

**Found by** a model tester of the area `history`.

**Symptom.** A machine started on a copy from before its peer's disk was replaced, while the third was paused. It elected itself, and both intact
machines were excluded as diverged. No operator had declared anything.

**Cause.** An unknown node at a voter's address counted as proof that this voter was the one disk fault. The node was unknown only because the
member's own table was old. Its hello showed the newer version, which was ignored.

**Fix.** The version in every answer to a dial is observed before the replacement counts, and the loss needs the survey of
`old-disk-replays-declared-loss.md`, which also has the cost.

**Test.** `old_disk_does_not_take_a_repaired_peer_for_a_new_loss` in `crates/seqmail-sim/tests/scenarios/generations.rs`.
