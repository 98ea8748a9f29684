# A global dictionary with a path or a dtype became a copy in a load

- **Found by** a tester of the area `voting`, which was a model.
- **Symptom.** `self.config is CONFIG` was false after a restore if `CONFIG` held a `Path`, a dtype, a `timedelta`, a `Decimal`, a `Fraction` or a slice.
- **Cause.** Only built-in constants and NumPy scalars were compared by value with the global's items.
- **Fix.** These immutable values are compared by their type and `repr`, and a slice by its limits.
- **Rejected.** `==`, which takes an edit from `Decimal("1.0")` to `Decimal("1")` for no change. Pickled bytes, which depend on the identity of strings.
- **Test.** `test_global_list_stays_the_same_object`.
