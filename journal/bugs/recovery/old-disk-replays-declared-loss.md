# An old disk relied on a loss that it had recorded

This entry has the fix for four reports: this one, `old-disk-overrules-replaced-peer`, `old-disk-elects-itself-on-hello`
and `old-disk-after-machine-retired`.

**Found by** a model tester of the area `recovery`.

**Symptom.** A disk copy from just after a correct `declare-lost` started before the machine with the current data. The cluster served
the old state as `healthy`: counters that had been read at 101 were 1.

**Cause.** A quorum without a lost voter assumes that this voter is the one disk fault. A restarted member took that from its own
disk as soon as any other machine had sent a frame, although the loss had long been repaired and the fault was its own disk.
Earlier fixes had each guarded one source of that belief.

**Fix.** No source counts by itself. A member relies on a loss only after every address of the cluster file and of its table has answered
this run without a newer table, or has been declared lost to this run (`controller/version_survey.rs`). A repaired cluster has its table on
two machines, so one of them stops the old disk. Only one of two voters that has kept running is exempt, since nothing can have
committed without it. As a second defense, a generation without commits no longer replaces a history that has some
(`two-declarations-stop-cluster.md`).

**Failed attempt.** The exemption first counted the voters. It ended during the joint membership that replaces the lost one, which has three, and the
repair then waited for an unrelated absent machine. It now asks whether any quorum exists without the member.

**Cost.** If members restart beside a lost disk while yet another machine is away, the cluster waits for that machine or its declaration.
A power loss between a declaration and the voter's removal needs the declaration again. Nothing changes on the data path.

**Test.** `old_disk_does_not_rely_on_a_loss_that_it_has_recorded` in `crates/seqmail-sim/tests/scenarios/generations.rs`, and the simulator's `--histories`.
The `generations` model finds this loss without the survey, and two more faults with the earlier rules for generations.
With the survey and the rejection of generations disabled, 6 of the first 400 seeds of `--histories` fail. With them, 1,000 further seeds pass.
