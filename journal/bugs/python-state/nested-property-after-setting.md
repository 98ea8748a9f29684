# A nested `cached_property` lost its random stream under a setting

- **Found by** a tester of the area `notebooks`, which was a model.
- **Symptom.** A handler read `EXPERIMENT.network.weights` inside `np.errstate(...)`. It was suspended for drawing random numbers, or got other eigenvectors than the hook.
- **Cause.** The [label that keeps the settings](load-applies-later-settings.md) is a subclass of `str`. The inner property's path had it, and so had no description.
- **Fix.** Such a label is described as its plain string.
- **Test.** `test_numbers_of_a_nested_property_do_not_depend_on_settings`.
