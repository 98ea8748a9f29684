# A cache around a callable instance stopped every node

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** `AttributeError` at the start.
- **Cause.** The cache was named by its `__qualname__`, which an instance lacks.
- **Fix.** It is named by its global. A `cached_property` needs no `__name__` either.
- **Cost.** None.
- **Test.** `get_sample` in `test_random_results_are_the_same_on_every_node`.
