# A child of `os.fork` went on as a node or a driver

Found by a model that reviewed the code. A child that raised or called `sys.exit` returned into the runtime, with its
parent's turn markers or run directory, and its parent waited for it without end.

## Cause

`SystemExit` was handled as any failure of a handler or hook.

## Fix

A fork handler counts forks, and a process whose count has changed during the call exits as an interpreter would
(`seqmail-python/src/forked_child.rs`).

## Test

`test_forked_child_exits_with_its_status_and_shares_no_input` in `python/tests/test_process_environment.py`.
