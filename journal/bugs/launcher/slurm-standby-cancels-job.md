# The Slurm template cancelled a healthy job

Found by a tester, which was a model, in the test area `review`. The program had a syntax error for a moment, and 30 s
later the standby step called `scancel`.

## Cause

The standby ran `outcome` from the program's original path, and took every status other than 3 for the end of the
launch.

## Fix

The template reads `outcome.json` itself. It acts only on a status that it has read twice, of a launch that had not
ended when the job started. A separate exit status for errors of `outcome` would not have helped, since the
interpreter's own failure is 1 too.

Both steps also pass `--mem=0`, with which, by the manual of `srun`, a step takes no memory from the others. A review
had suspected that they could exclude each other before Slurm 22.05. No such release was tested.

## Test

`test_slurm_template_does_not_depend_on_the_program_after_its_start` in `python/tests/test_process_environment.py`.
