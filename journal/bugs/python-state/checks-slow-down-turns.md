# The checks of Python state made some models over ten times slower

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** Slow turns with a cached method of a large actor, with 2,000 global k-d trees, and with cached data frames.
- **Cause.** Python code walked the whole actor for generators, pickled each tree at each check, and hashed each column through pandas.
- **Fix.** The walk handles a whole level with `gc.get_referents`. A k-d tree is pickled only after a change of its arrays. A numeric column is hashed as an array.
- **Rejected.** Sampling the misses, or a limit on the total of pickled bytes. Either would let changes pass.
- **Test.** None of the speed, which no timed test may check. `test_late_draw_of_a_cached_method_is_refused` covers the walk.
