# After the removal of an actor type, no checkpoint could be restored

Found by a tester, which was a model, in the test area `operator`. A killed run continued with code that lacked one
class, and then wrote a checkpoint. The same code refused that checkpoint.

## Cause

A data directory admits code without a stored group, and keeps its actors. A restore rejected every unregistered group.

## Fix

A restore keeps them too, with a warning. The application's name and the placement of registered groups are still
checked.

## Test

`actors_of_a_removed_type_are_restored_and_kept` in `crates/seqmail/tests/checkpoints.rs`.
