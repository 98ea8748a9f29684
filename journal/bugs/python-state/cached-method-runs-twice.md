# The second run of a cached method repeated its side effects

- **Found by** a model that reviewed the fixes for cached functions.
- **Symptom.** A helper object's cached method that called `eigsh` incremented a counter twice. One that stored a draw in an attribute and returned
  `True` kept numbers from the system's entropy. Neither was an error.
- **Cause.** Such a method runs twice to show whether it is random, and only the results were compared.
- **Fix.** A solver causes no second run. In other cases, a second run that changes anything in the arguments is a `StateError`, so its turn does not commit.
- **Rejected.** An error for every request for entropy, which would stop `jumped()` and `RandomState().seed(3)`. A deep copy of the arguments, which
  fails for a tensor with a graph. Accepting an equal array: the first run's result would no longer share memory with the attribute.
- **Cost.** Such a miss scans its arguments. A method that leaves an unseeded generator unused, and also assigns a new array or takes the `Context`,
  is refused although it is deterministic. Passing the seed to the constructor avoids that, and so does `declare_cache`.
- **Tests.** `test_side_effect_of_a_second_run_is_refused`, `test_cached_method_with_a_solver_runs_once`.
  `../stacked-steps/jumped-taken-for-unseeded.md` exempts those two calls.
