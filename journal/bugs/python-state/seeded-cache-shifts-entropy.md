# A miss of a deterministic cache shifted `default_rng()`

- **Found by** a model that tested scientific Python code (`science`).
- **Symptom.** After a failover, an actor that refilled a declared cache from `RandomState(0)` skipped one generator.
- **Cause.** NumPy asks for entropy before it applies that seed, and for each copy. Each request advanced the actor's saved count.
- **Fix.** A copy gets the system's entropy. A hook in the legacy seeding takes back the request of the same call (`_entropy.py`).
- **Rejected.** Taking back all entropy that is freed within its call, which `seed(None)` uses first.
- **Incomplete.** `jumped()` and others also discard entropy: see `seeded-solver-shifts-entropy.md`.
- **Test.** `test_entropy.py`.
