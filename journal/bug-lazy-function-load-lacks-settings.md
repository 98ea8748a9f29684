# A state does not load if a lazy global needs the actor's settings (open)

- **Found by** a tester of the area `pyprocess`, which was a model.
- **Symptom.** An actor that sets an environment variable, and stores a function from a global's `cached_property` that reads it, is suspended after a failover.
- **Cause.** The load computes the property before the actor's settings apply. The load before the commit finds the cached value.
- **Fix.** Not tried yet. The state is intact, so by reading it loads once the script sets the variable.
- **Test.** The expected failure `test_lazy_global_that_needs_a_setting_of_the_actor_loads`.
