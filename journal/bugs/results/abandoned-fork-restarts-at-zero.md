# An abandoned fork ran again from step 0

- **Found by** a tester of the area `results`, which was a model.
- **Symptom.** A fork without a snapshot of its own lost `checkpoints/`. After the advised `--abandon` it ran from step 0 and exited with 0, with its
  change missing or applied to every step.
- **Cause.** `--abandon` looked only at the run's own checkpoints and snapshots, and a plan without a checkpoint was valid for every run.
- **Fix.** `--abandon` links the origin's checkpoint again, for a fork and for a continuation. `origin.json` has the time of that checkpoint's cut,
  because another run can have the same path later. If the file is gone or differs, the command fails before it gives up the disks.
  No launch of a run with an origin creates an empty cluster.
- **Rejected.** A second link to the checkpoint in the run directory: it would be a full copy where `checkpoints/` is on another file system.
- **Cost.** The `origin.json` of an earlier release has no time, so such a run is refused.
- **Test.** `test_abandon_goes_back_to_the_checkpoint_of_the_origin`.
