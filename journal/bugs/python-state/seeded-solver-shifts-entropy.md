# A seeded solver behind a declared cache shifted `default_rng()`

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** After a failover, an actor that refilled a cache with `eigsh(v0=...)` or `jumped()` skipped one generator.
- **Cause.** Those create a generator without a seed, and never use it. All such requests of an actor shared one count.
- **Fix.** Each stack of calls in the user's code has its own count, so a skipped call affects no other.
- **Rejected.** A hook for each function that discards entropy, as the first fix had: the list has no end. Absolute line numbers, which any edit of the file changes.
- **Cost.** About 15 bytes of state for each such stack. An edit of a calling function can change an unseeded generator's numbers.
- **Test.** `test_seeded_generator_does_not_advance_the_stream`.
