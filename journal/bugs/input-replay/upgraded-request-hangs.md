# A run of `1e97fc6` hung after the upgrade to `run.request`

Found by a tester, which was a model, in the test area `operator`. The resumed launch waited without end, and `status`
said `healthy`.

## Cause

In that release a request was not input. The new driver took it for the first accepted message, skipped it, and waited
for its reply.

## Fix

Within input that has digests of version 1, `run.request` goes through the hook's client, as it did in each driver of
that release, and its reply is stored. Any other skipped request is compared with its digest at once. A replay that
waits for a message for `launch.client_timeout` fails, since an earlier driver has passed that point.

## Test

`test_interrupted_run_of_an_earlier_release_resumes` and `test_run_resumes_after_a_launch_with_other_input` in
`python/tests/test_replay.py`.
