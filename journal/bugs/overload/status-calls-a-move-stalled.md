# `status` said `stalled` while a shard moved

- **Found by** a model that audited the known issues.
- **Cause.** Any shard that did not commit at the moment of the poll was a stall, and every move has such a moment.
- **Fix.** With a controller leader, a shard whose replicas are all up and answer is `degraded`, as moving. If it stays so, the delays of its work report the stall after 10 s.
- **Test.** `a_move_is_no_stall_while_its_nodes_answer`.
