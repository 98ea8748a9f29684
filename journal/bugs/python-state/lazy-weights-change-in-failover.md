# A cached property of a cached function's result drew from an actor's stream

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** Fixed random weights differed on each node and after a failover, without an error.
- **Cause.** An instance without a path among the globals was taken for part of an actor.
- **Fix.** An instance in a result draws from a stream that depends on the call and on its position in the result. For any other watched instance without a path,
  such as an element of a global set, a draw is a `StateError` ([but not in a loaded copy](large-result-draws-from-actor.md)). The scan also finds the functions in a `singledispatch` registry.
- **Cost.** If the program has a `cached_property`, each miss searches up to 1,000 objects of its result.
- **Tests.** `test_random_results_are_the_same_on_every_node`, `test_random_property_of_a_global_without_a_path_is_refused`.
