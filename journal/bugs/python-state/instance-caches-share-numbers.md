# The caches of two instances drew identical numbers

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** Two encoders with `functools.cache(self._draw_code)` gave each index the same vector.
- **Cause.** Bound methods share a `__qualname__`, from which the seed came.
- **Fix.** The seed of a bound method, and of each further cache with one name in a module, also depends on its path.
- **Cost.** Such caches draw other numbers than in the previous release.
- **Test.** `test_random_results_are_the_same_on_every_node`, which requires distinct numbers.
