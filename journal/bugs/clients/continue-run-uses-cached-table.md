# `continue_run` reported success from a cached table

**Found by** a model tester of the area `leads`.

**Symptom.** A client that had missed a `checkpoint --stop` called `continue_run` while the nodes were paused. It returned after
1 s, and the run stayed stopped.

**Cause.** `fetch_newest_table` returned the cached table although no node had answered. The phase looked right, so nothing was
sent. `wind_down_run`, `drain` and `undrain` had the same shortcut.

**Fix.** These commands start from a table that the controller's leader and a majority of its members have just confirmed as
their newest. `declare_lost` must work without a quorum, so it needs one answering node.

A no-op table change with a nonce would be a strictly linearizable read, but costs a stored field and a table version for every
call. It would add one case: a deposed leader that still answers, while its successor has committed a change and died before
another member applied it. A stop passes through `Paused`, which every primary has seen, so `continue_run` would still send its request.

**Cost.** These commands time out without the controller's quorum, even if they would change nothing.

**Test.** `commands_do_not_succeed_on_a_cached_table` in `crates/seqmail/tests/creations.rs`.
