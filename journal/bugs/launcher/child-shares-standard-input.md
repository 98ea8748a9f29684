# A handler's child shared the launcher's pipe

Found by a model that reviewed the code. A child that read its standard input would wait without end, and one that made
it non-blocking could end the node.

## Cause

The node watched its standard input to detect the launcher's exit, and children inherited it.

## Fix

Nodes and drivers put `/dev/null` in its place, and the node watches a copy that is closed on `exec`.

## Test

`test_forked_child_exits_with_its_status_and_shares_no_input` in `python/tests/test_process_environment.py`.
