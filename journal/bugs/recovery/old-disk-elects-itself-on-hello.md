# An old disk took its running peer for a wiped one

**Found by** a model tester of the area `recovery`.

**Symptom.** After both voters' disks had been replaced, one started on its first disk and elected itself within 0.4 s. Three machines lost
their data. Two each led a controller of their own, and never opened a link.

**Cause.** That of `old-disk-overrules-replaced-peer.md`. Only a frame could have stopped the election, and none arrived: each side dialed the
other under an id that was gone, and each such dial closed the link.

**Fix.** The same. The version now comes from the hello, so no link is needed.

**Test.** `old_disk_does_not_take_a_repaired_peer_for_a_new_loss` in `crates/seqmail-sim/tests/scenarios/generations.rs`, on two and three machines.
