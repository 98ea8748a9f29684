# Equal arguments of a cached function drew different numbers

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** A cached random value changed in a failover, for a mutable dataclass with its own `__hash__`, for `-0.0` after `0.0`, and for `1.0` after `1`.
- **Cause.** The seed came from a description that differed among the arguments of one cache entry.
- **Fix.** Only a frozen dataclass with a generated `__eq__` is described by its fields. Numbers of any type, and times with a zone have one description for each value.
- **Rejected.** Separate entries, as with `typed=True`, which ignores the types inside a tuple, and would give equal arguments distinct results.
- **Cost.** A draw for a mutable dataclass is a `StateError`, as in the previous release. A call with a `bool`, a complex number or an integral `float`
  draws other numbers than in that release, which is an upgrade step: it gave one entry two results, so one had to change.
- **Tests.** `test_mutable_dataclass_is_not_a_constant`, `test_random_results_are_the_same_on_every_node`,
  `test_equal_integer_and_float_get_the_same_numbers`, `test_equal_numbers_of_any_type_get_the_same_numbers`.
