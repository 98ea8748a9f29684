# `get_failures` and `place_graph` succeeded when no node answered

A model that tested the `clients` area listed it as a lead. `get_failures()` returned `{}`, and a repeated `place_graph`
returned, with every node dead.

**Cause.** Both looked for a bad answer among those that had arrived.

**Fix.** `get_failures` waits until the primary of every shard has reported it. `wait_until_spread` needs an answer from
a node that is up. Both time out otherwise.

**Test.** `test_calls_time_out_if_no_node_answers` in `python/tests/test_client_outcomes.py`.
