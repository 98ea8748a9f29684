# A launch with the wrong input made its run unresumable

Found by a tester, which was a model, in the test area `operator`. After a launch with another data set had failed, the
right one failed too: "sent actor 1/20 N fewer messages".

## Cause

Input was compared only at each recipient's last accepted message. Messages to other recipients were sent meanwhile.

## Fix

Each repeated message is compared with its digest, and new ones wait until all accepted input is verified
(`launch/run/deferred.rs`). The digests take 4 bytes of memory for each accepted message, and are thinned out above 2^26
messages. Deferred messages above 16 MiB go to a temporary file in the run directory.

## Test

`test_run_resumes_after_a_launch_with_other_input` in `python/tests/test_replay.py`.
