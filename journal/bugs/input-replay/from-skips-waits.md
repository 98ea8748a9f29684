# With `--from`, a closing message disabled `wait_until`

Found by a tester, which was a model, in the test area `operator`. A run of 5 episodes and one closing request was
extended to 10. The new episodes started at once, the request returned the first run's reply, and the status was 0.

## Cause

`wait_until` returned at once while any accepted message had not been repeated. That is right only if the earlier input
is a prefix across recipients, and only each recipient's own prefix was verified.

## Fix

`launch/input_log/replay.rs` notes the first message that no earlier driver sent before its last accepted one. A wait,
read, record or request after it fails while accepted input remains. New messages are deferred until then, so the
refusal changes nothing. A message that an earlier driver had sent, and that a later one overtook, does not count as
new.

Waiting instead of failing was rejected: it sends input before the rest is verified, and the closing request would still
get the old reply. The cost is that such a hook needs `on_continue`.

No replay can make it work: the checkpoint has the state of an actor that handled the closing request after 5 episodes. To
handle it after 10 would be to handle it twice.

## Test

`test_input_inserted_before_accepted_input_is_refused` in `python/tests/test_replay.py`.
