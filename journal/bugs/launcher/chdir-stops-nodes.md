# `os.chdir` in a handler stopped the nodes

Found by a tester, which was a model, in the test area `reports`. With a relative `--data-dir`, two of three nodes
exited with a disk error at their next journal segment.

## Cause

The node joined file names to the path as it was given.

## Fix

`Node::start` makes the path absolute.

## Test

`crates/seqmail/tests/working_directory.rs`.
