# Another order of recipients disabled `wait_until`

Found by a tester, which was a model, in the test area `operator`. A hook ran one job at a time. After a resumption with
the workers in reverse order, all remaining jobs started at once.

## Cause

As in `from-skips-waits.md`.

## Fix

The log records each completed wait with the messages before it. A wait after a new message is refused while accepted
input remains, and the run stays resumable. A hook that only sends may still use any order. The cost is a stricter rule
for hooks that wait: the order may vary only between two waits.

Such a hook cannot be made to work exactly. Its wait ends only once the new message is sent, and it repeats the accepted
input only after that wait. Up to there, it cannot be told from a hook with a wrong input file, whose message would spoil
the run for good (`wrong-input-poisons-run.md`). A first pass that only verifies would have to skip the wait, and run
the hook on states and replies that do not exist yet.

## Test

`test_run_resumes_after_a_launch_with_other_input` in `python/tests/test_replay.py`.
