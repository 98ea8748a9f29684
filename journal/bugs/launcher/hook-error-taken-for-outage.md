# Ordinary errors of a hook were retried as a storage outage

Found by a tester, which was a model, in the test area `review`. A hook that failed with `ENOTTY` or `ENOEXEC` was
repeated for 30 minutes.

## Cause

`EIO` was recognized by its `ErrorKind`, which it shares with every number that has no kind of its own.

## Fix

Only the four documented numbers count. Wrappers keep the kind and the text and not the number, so `EIO` is recognized
by the end of its text.

## Test

`only_four_error_numbers_are_storage_errors` in `crates/seqmail-cli/src/launch/outage.rs`.
