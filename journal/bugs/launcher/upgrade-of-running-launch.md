# `--upgrade-from` ended a running launch and then failed

Found by a tester, which was a model, in the test area `operator`. Both launchers exited with status 1, the second with
"port N of this host's node is taken".

## Cause

The new launcher reserved the ports once, before the old one had seen its outcome.

## Fix

A host's first launcher in a launch that continues on earlier disks retries for `launch.start_timeout`. A marker lets a
launcher that was started twice still fail at once.

## Test

`test_upgrade_replaces_a_running_launch` in `python/tests/test_run_directory.py`.
