# `random.seed` before `import seqmail` was ignored

- **Found by** a model that listed the promises, among the documented exceptions.
- **Symptom.** Replicates with different seeds got the same streams.
- **Cause.** Only a hook in `random.seed` told a seeded generator from one with the system's entropy.
- **Fix.** The state at the import is run backwards to its key, which repeats if it came from a seed.
- **Rejected.** Comparing the states of two processes, which a single `node` command does not have.
- **Cost.** Up to 1,000 generations of 624 words are searched, only if something has drawn from `random` before the import. An earlier seed is still missed.
- **Tests.** `test_seed_of_random_before_the_import_selects_the_streams`, `test_state_of_random_shows_a_seed`.
