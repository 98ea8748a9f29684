# A Slurm job was never requeued after two node failures

Found by a tester, which was a model, in the test area `operator`. After the nodes of the batch script and of the standby had failed, the run wrote its checkpoint, and the job stayed `RUNNING`.

## Cause

The template started one standby. It also did not know the status `paused`.

## Fix

Every other node runs a standby, which reads the run directory every 30 s. The one that creates a marker directory acts, because a second `scontrol requeue` would fail, and its fallback would cancel the job.

## Test

`test_every_other_node_has_a_standby_and_one_acts` in `python/tests/test_slurm_template.py`, and `scripts/test-slurm`.
