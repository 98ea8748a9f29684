# An export joined one run's outputs with another's checkpoint

- **Found by** a tester of the area `leads`, which was a model.
- **Symptom.** `export --run-dir A --checkpoint B/checkpoints` gave a table with 206 rows of A and 94 of B. So did a later snapshot of a fork's
  origin.
- **Cause.** Nothing tied the files of outputs to a checkpoint.
- **Fix.** Every checkpoint already has the random id of each name's last client. A driver adds that id to the stream's `sessions.json` before the
  client can take the name, and later how many earlier outputs it has kept. A checkpoint belongs to the files if no later session has kept fewer than
  it has acknowledged. `--run-dir` and a launch's restore check that.
- **Rejected.** A record of digests for each checkpoint that the driver writes: it cannot cover an operator's checkpoint. The cluster's id: both
  copies of a killed run have the same.
- **Cost.** One more pass over the checkpoint's counters. Outputs that an earlier release has stored accept any checkpoint.
- **Tests.** `test_checkpoint_of_another_history_is_not_joined_with_the_outputs`.
