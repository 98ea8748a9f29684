# One rebooting node killed the Slurm job

Found by a tester, which was a model, in the test area `operator`. A node returned 15 s after a power loss. `srun` printed "Aborting, io error and missing step", and the job failed with status 137.

## Cause

All launchers are one step. `srun` kills a step that is missing on a reachable node, regardless of `--no-kill`. The template then exited, and Slurm released the nodes with the journals.

## Fix

If `srun` ends with a status above 128 and the launch has no outcome, the template starts that step again on the job's remaining nodes, at most 40 times. The cost is 10 s and a restart
of the cluster from its journals. The signal before the time limit is missed if it falls between two steps. A step for each node would confine the abort, but needs one `srun` for each node on the batch host. It was not built.

A first version restarted the standbys only together with the launchers. In `scripts/test-slurm`, the reboot then aborted only the standbys' step, so each step now has its own retries.

The template also passes leading flags to `launch`, because `--abandon` and `--declare-lost` needed an edit of it. A requeued job omits `--declare-lost`.

## Test

`python/tests/test_slurm_template.py` with mocks, and the reboot in `scripts/test-slurm`.

A later run of that script showed what the retry covers: Slurm's abort of the launchers' step, 6 s after the power loss. The first retry continued the launch on the other three nodes, with equal results.
