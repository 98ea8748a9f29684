# A cached method with a solver and no comparable result was suspended

- **Found by** a tester of the area `pyprocess`, which was a model.
- **Symptom.** A helper object's method that called `eigsh(v0=...)` and returned `None` or a closure got a `StateError`.
- **Cause.** The solver creates a generator without a seed, and only two equal results showed that it was not used.
- **Fix.** A request for entropy by `scipy.sparse.linalg` is no draw. It yields a start vector, which is the same in every process, and which
  objects may share. For other requests, `None` is compared like any result (`cached-method-runs-twice.md`).
- **Rejected.** Finding the generator through the garbage collector to see whether it has advanced. A solver without `v0` advances it.
- **Tests.** `test_cached_method_with_a_solver_runs_once`, `test_cached_method_without_a_result_may_leave_a_generator_unused`.
