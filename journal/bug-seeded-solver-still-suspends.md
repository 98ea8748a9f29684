# A cached method with a seeded solver and no comparable result is suspended (open)

- **Found by** a tester of the area `pyprocess`, which was a model.
- **Symptom.** A helper object's method that calls `eigsh(v0=...)` and returns `None` or a closure gets a `StateError`.
- **Cause.** The solver creates a generator without a seed, and only two equal results show that it was not used.
- **Fix.** None yet. Accepting `None` would hide a method that stores its draw in an attribute. The error names `declare_cache`, which avoids it.
- **Test.** The expected failure `test_cached_method_without_a_result_may_leave_a_generator_unused`.
