# A global sparse matrix was unsorted again after a failover

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** An actor that had sorted it with `max()` saw other `data` and `indices` on its next node.
- **Cause.** The order is state of the process, and an error would stop programs that only read.
- **Fix.** A hook in `sort_indices` and `sum_duplicates` records the call with the actor, whose turns repeat it on any node.
- **No fix for the other actors of the node.** They share the matrix's memory, as do their views, and it can have only one order. `sparse-restore-corrupts-views.md` has the failed attempts.
  A sort through another matrix with the same arrays, such as `A.T.max()`, is not recorded either.
- **Cost.** The matrix's path in the state, and the settings hooks in that actor's turns.
- **Test.** `test_sparse_matrix_stays_sorted_for_the_actor_that_has_sorted_it`.
