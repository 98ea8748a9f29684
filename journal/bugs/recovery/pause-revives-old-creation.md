# An empty disk joined a dead creation while the current one paused

**Found by** a tester of the area `consensus`, which was a model, in the fix of `first-answer-chooses-creation.md`.

**Symptom.** Of three machines, one had a leftover disk, one a new disk, and the third paused for 3 s. The new disk took the old table for good.

**Cause.** After the survey's timeout, the leftover node's single vote won.

**Fix.** A node joins a creation only if one of its voters has been admitted since it started, which takes a working controller.

**Test.** `emptied_node_takes_no_table_while_only_a_leftover_node_runs`.
