# `--abandon` with a replaced host used the old host list

Found by a tester, which was a model, in the test area `operator`. With hosts listed by IP address, the launch failed after `start_timeout`.

## Cause

A host that has journals of the latest launch takes an equally long list for the same hosts at new addresses, and restores their first names. It did so for an abandoned launch too.

## Fix

`Hosts::restore_first_names` skips a launch that `--abandon` names.

## Test

`abandoned_launch_does_not_keep_its_host_list` in `crates/seqmail-cli/tests/launch/failures.rs`.
