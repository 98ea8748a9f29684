# Unsorting a global sparse matrix permuted an actor's views

- **Found by** a model that tested scientific Python code (`science`).
- **Symptom.** An actor called `WEIGHTS.max()`, and kept a view of `indices` and a copy of `data`. Its weights then belonged to other neighbors, without a fault.
- **Cause.** The end of a turn wrote the matrix's first order back into its arrays, so that rounding would not depend on a node's earlier turns.
- **Fix.** That restoration is removed, since the bug that it fixed was the smaller one.
- **Rejected.** Restoring into new arrays still detaches an actor's copy of `data` from the global's `indices`. Sorting at the start detaches
  `data` from a parallel array of the script. An error would stop programs that only read.
- **Cost.** The order of an unsorted global matrix again depends on whether a turn on its node has sorted it.
- **Tests.** `test_library_globals.py`. `test_unchecked_state.py` shows what remains.
