# `jumped()` and `RandomState().seed(n)` counted as unseeded

- **Found by** a tester of stacked steps, a model.
- **Symptom.** `PCG64(seed).jumped(n)` in `handle_steps` suspended the class. A cached method with it ran twice, and was refused if it stored an array.
- **Cause.** NumPy creates a generator without a seed, and then overwrites its state.
- **Fix.** Within `jumped`, the entropy is a hash of the source's state and the arguments, and no request. `RandomState.seed` marks the last request as discarded,
  if that has seeded this generator, whose state has neither changed nor been read.
- **Not chosen.** Taking the request back: `spawn` of a jumped generator uses that entropy, and an earlier turn may have saved the count.
- **Cost.** Six of NumPy's methods get a wrapper. `jumped().spawn()` is now reproducible outside a handler too.
- **Tests.** `test_jumped_or_reseeded_generator_passes`, `test_generator_that_is_used_before_its_seed_fails`, `test_cached_method_that_reseeds_may_store_an_array`.
