# A forwarded `cache_clear` still repeated the sample

- **Found by** a tester of the area `caches`, which was a model.
- **Symptom.** After `wrapper.cache_clear = cached.cache_clear` in a decorator, `default_rng()` in the method gave the same numbers after each clear.
- **Cause.** The counting method only shadowed the attribute, and the import had already bound the built-in one.
- **Fix.** The references to those bound methods are replaced, as those to `random.random` are.
- **Unchanged.** A set, a key or an extension's object keeps the built-in method.
- **Cost.** One search of the heap for each import that defines cached functions.
- **Test.** `test_cache_clear_gives_only_its_actor_new_numbers`.
