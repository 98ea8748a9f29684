# Equal arguments of a cached function drew different numbers

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** A cached random value changed in a failover, for a mutable dataclass with its own `__hash__`, and for `-0.0` after `0.0`.
- **Cause.** The seed came from a description that differed among the arguments of one cache entry.
- **Fix.** Only a frozen dataclass with a generated `__eq__` is described by its fields. Zeros, decimals and times with a zone have one description for each value.
- **Open.** `1` and `1.0` still differ. The previous release gives each its own numbers, so one description for both would silently change a stored run's constants.
- **Cost.** A draw for a mutable dataclass is a `StateError`, as in the previous release.
- **Tests.** `test_mutable_dataclass_is_not_a_constant`, `test_random_results_are_the_same_on_every_node`.
