# A full Btrfs ended nodes with `SIGBUS`

Suspected by a model that reviewed the code. On a loop device that was then filled, all three nodes of a run ended with
that signal instead of a disk error. They recovered once there was room.

## Cause

A store to the mapped turn markers needs a new block on a copy-on-write file system.

## Fix

A new file gets the flag for overwriting in place. In two repetitions, every node then exited with status 1. A
file of an earlier release, a snapshot, or a file system without that flag, such as ZFS, can still give the signal.

## Test

`file_is_overwritten_in_place_where_that_is_optional` in `crates/seqmail/src/node/turn_markers/mod.rs`. It shows the bug
only with `TMPDIR` on Btrfs.
