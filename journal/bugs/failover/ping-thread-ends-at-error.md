# One receive error ended a node's ping thread

Found by a reviewer, which was a model, in the design review, by reading. Partners would then take the node's next busy period for a dead process.

## Cause

The thread returned at any error of `recv_from` other than `WouldBlock`.

## Fix

After an error it waits for an event, for at most 5 ms, and reads again.

## Test

`pings_are_answered_after_a_receive_error` in `crates/seqmail/src/transport/ping.rs`.
