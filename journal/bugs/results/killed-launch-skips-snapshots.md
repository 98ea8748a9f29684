# A killed launch ignored a shorter `--snapshot-every`

- **Found by** a tester of the area `control`, which was a model.
- **Symptom.** A launch with an interval of 1,000 was killed before step 100, and continued with 50. It wrote no snapshot, and no warning.
- **Cause.** The new driver took the table's snapshot limit for the run's current step.
- **Fix.** It always measures the highest steps. That came with the [redesign of pauses](../../design/pauses.md).
- **Tests.** `test_killed_launch_continues_with_a_shorter_snapshot_interval`.
