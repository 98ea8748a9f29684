# A call under another stack ignored its recorded value

Found by a tester, which was a model, in the test area `launch`. The first launch wrapped a generator in a progress display.
The second did not, and `run.record` drew a new random gain, with status 0. Release `606d2c2` did not have the bug.

## Cause

The site of a Python call is its whole stack. With unchanged code, a call from an unknown site was taken for a timed
progress report, and ran.

## Fix

Such a call gets an unused value of the same function or read after the same waits, or else that of another thread
(`launch/input_log/matching.rs`). The value stays available to a call from its own site, so a progress report takes
nothing away. If different values fit equally well, the launch is refused. Comparing only the innermost frame was
rejected: it is equal for all calls through one helper.

## Test

`test_call_under_another_stack_gets_its_value` in `python/tests/test_replay_threads.py`.
