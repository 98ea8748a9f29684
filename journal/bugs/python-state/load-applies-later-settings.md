# A load computed a lazy global with settings that the actor had made afterwards

- **Found by** a tester of the area `caches`, which was a model.
- **Symptom.** An actor stored a function from a global's `cached_property`, and then changed a setting. After a load in a new process, the function
  returned 0.333 in place of 28 digits. With `np.seterr(all="raise")`, the state did not load.
- **Cause.** The fix of `lazy-function-load-lacks-settings.md` applied the actor's settings at its last save.
- **Fix.** A node reads the settings in effect when it computes the property. The property's label in each saved path holds them, and a load applies those
  on top of the script's settings, not of those that its thread or an earlier turn has left.
- **Rejected.** Always using the script's settings, which would silently ignore a `with np.errstate(...)` around the read.
- **Open.** A process has one value of the property. If another reader, such as a neighbor or another property, computes it first with other settings,
  the loaded actor gets that value.
- **Cost.** The state holds those settings if they differ from the script's.
- **Tests.** `test_load_ignores_settings_made_after_its_lazy_global`, and `test_lazy_global_of_a_load_ignores_settings_of_a_neighbor`, whose case
  `computed by the neighbor` is an expected failure.
