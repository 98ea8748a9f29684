# A resumption deleted earlier snapshots

- **Found by** a tester of the area `reports`, which was a model.
- **Symptom.** After a stop, the next launch deleted each snapshot whose step no actor had run, such as one inside a `skip_to_step`. With
  `checkpoints/` deleted, `--abandon` deleted all of them.
- **Cause.** Each restore removed the snapshots that seemed later than its checkpoint, by comparing a name, which is a limit, with the steps that had
  run.
- **Fix.** Nothing but `--keep-snapshots` deletes one. A snapshot is also a checkpoint, so only a deleted checkpoint makes one later than the restore.
  `--abandon` then goes back to that snapshot. It compares the files' message counts, and reads them only if the launches' records name a checkpoint
  that is missing.
  A new run refuses a directory with snapshots, which it used to delete.
- **Rejected.** Recording each snapshot's checkpoint number: numbers start again once `checkpoints/` is emptied, and earlier releases have no record.
  Moving later snapshots aside: the repeated steps replace the outputs and the input log that their forks need.
- **Cost.** To go back beyond a snapshot, the user must delete it too.
- **Tests.** `test_resumption_keeps_a_snapshot_whose_step_was_skipped`, `test_abandon_goes_back_to_a_snapshot_that_is_newer_than_every_checkpoint`.
