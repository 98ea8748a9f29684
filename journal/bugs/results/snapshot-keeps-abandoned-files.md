# After `--abandon`, a snapshot had the result files of later steps

- **Found by** a tester of the area `results`, which was a model.
- **Symptom.** A launch was killed at step 30 and abandoned. The next one wrote a snapshot at step 25, whose fork had the abandoned launch's score of step 30.
- **Cause.** `--abandon` took the cluster and the outputs back, and left the result files.
- **Fix.** The driver stores the result files for its cluster's first checkpoint and for the latest periodic one, in the chunks that snapshots use. The first
  driver after `--abandon` restores them, and moves the later ones to `launch-N/abandoned-results/`. For an older checkpoint it uses the files of that
  snapshot or of the origin. If there are none, as after an earlier release's launch, the files stay, with a warning.
- **Rejected.** Refusing a fork whose snapshot has files that are newer than the checkpoint: a log that is appended to stays suspect for good, and the run's
  own results would still mix two histories.
- **Cost.** Until a launch ends with a checkpoint, the result files take up to three times their space. A resumption hashes them once, and each periodic
  checkpoint or snapshot hashes those that have changed. The files were at first [stored after the cut](files-ahead-of-checkpoint.md).
- **Test.** `test_abandon_takes_the_result_files_back`.
