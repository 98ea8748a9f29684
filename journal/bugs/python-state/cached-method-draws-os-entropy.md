# `default_rng()` in a cached method drew the system's entropy

- **Found by** a model that tested scientific Python code (`science`).
- **Symptom.** A cached projection changed at a failover, without an error. An unseeded `random.Random()` differed in each run.
- **Cause.** A request for entropy was not taken for a draw, because `RandomState(seed)` makes one too. `Random.seed` had no hook.
- **Fix.** Discarded requests no longer count (`seeded-cache-shifts-entropy.md`), so any other is a `StateError` in such a method.
  `Random.seed` uses the actor's stream if the user's code calls it.
- **Rejected.** Seeding every `Random` so: `tempfile` creates one once in a process, which would advance one actor's stream.
- **Cost.** A library's call that creates an unseeded generator in a cached method is an error even if it draws nothing from it.
- **Tests.** `test_cached_functions.py`, `test_entropy.py`.
