# An actor's cached method repeated its sample after `cache_clear()`

- **Found by** a model that reviewed the fixes for cached functions.
- **Symptom.** `default_rng()` in the method gave the same numbers after each call of `cache_clear()`, without an error.
- **Cause.** Its seed depended only on the actor's address and the arguments.
- **Fix.** The actor's saved streams count its calls of each function's `cache_clear`, and the seed includes that count. Other actors, whose entries
  the call drops too, recompute their earlier results.
- **Unchanged.** A function of constant arguments repeats its numbers, as documented: all actors share its entries, so they cannot depend on one
  actor's count. So does an evicted entry, since evictions depend on the node's other actors.
- **Cost.** About 15 bytes of state for each function that an actor clears.
- **Test.** `test_cache_clear_gives_only_its_actor_new_numbers`.
