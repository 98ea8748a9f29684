# A deep result of a cached method raised `RecursionError`

- **Found by** a model that tested scientific Python code (`science`).
- **Symptom.** A list nested 3,000 deep suspended the actor.
- **Cause.** The search for parts that a result shares with the actor was recursive, as was `is_constant`.
- **Fix.** Both use a stack.
- **Test.** `test_cached_functions.py`.
