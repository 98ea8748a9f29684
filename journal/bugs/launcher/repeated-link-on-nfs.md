# A repeated `link` on NFS failed the writer that had won

Found by a model that checked the assumptions in `../../design/assumptions.md`. An NFS client repeats a `link` whose reply was lost,
and then gets `EEXIST`. That would fail a driver. It was not reproduced on NFS.

## Cause

`EEXIST` was taken for another writer's file.

## Fix

After `EEXIST`, the writer compares the target's inode with that of its temporary file.

## Test

`repeated_link_is_a_success_only_for_its_own_writer` in `crates/seqmail-cli/src/launch/shared_file.rs`.
