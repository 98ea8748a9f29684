# A stalled full copy stopped its receiver's journal truncation

Found by a tester, which was a model, in the test area `core`. A copy's sender died together with the controller's quorum. The receiver's journal grew to 142 MiB in 80 s, for a target of 16 MiB.

## Cause

A copy's first fragment pins the journal. A partial copy outlasts a link reset on purpose, and only a new epoch or a new copy discarded it.

## Fix

The receiver discards a partial copy once the journal has grown by its target since the last fragment. It also sends `Mismatch`, because a sender whose link has not been reset would otherwise
finish the copy and wait forever for its confirmation. Each discard doubles the shard's limit until a copy completes, so a slow copy cannot restart forever.

The cost is that such a copy starts again. A copy that is slow but keeps arriving still pins the journal until it ends.

## Test

`stalled_full_copy_does_not_block_truncation_and_starts_again` in `crates/seqmail-sim/tests/scenarios/standbys.rs`. `slow_full_copy_does_not_block_truncation` is an expected failure.
