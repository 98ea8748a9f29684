# A missing final checkpoint rolled a run back

Found by a tester, which was a model, in the test area `leads`. With the newest checkpoint moved away, a launch ended
with status 0 and 10 of 20 accepted messages.

## Cause

The launcher took the newest file that was there. The outcome named its checkpoint only in its message.

## Fix

The outcome has the name, and `launch/latest_checkpoint.rs` compares it, or the plan's, with the newest file for
`launch`, `--from`, `export` and `audit`. For an earlier release, the name comes from the message. `--abandon` goes back
on request.

## Test

`test_missing_final_checkpoint_is_not_replaced_by_an_older_one` in `python/tests/test_run_directory.py`.
