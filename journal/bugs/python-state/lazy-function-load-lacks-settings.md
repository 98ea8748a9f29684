# A state did not load if a lazy global needed the actor's settings

- **Found by** a tester of the area `pyprocess`, which was a model.
- **Symptom.** An actor that set an environment variable, and stored a function from a global's `cached_property` that read it, was suspended after a failover.
  With a default for the variable, it silently got another function.
- **Cause.** The load computed the property without the actor's settings. The load before the commit found the cached value.
- **Fix.** A load, also in a client, computes such a property with the settings of its first computation (`load-applies-later-settings.md`).
- **Rejected.** Applying them to the whole load, where PyTorch's default device would affect the restored tensors.
- **Cost.** Turns that overlap that computation share its process-wide settings.
- **Tests.** `test_lazy_global_that_needs_a_setting_of_the_actor_loads`, `test_load_applies_settings_only_to_its_lazy_global`.
