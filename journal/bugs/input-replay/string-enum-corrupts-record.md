# A string enum in a record arrived as a prefix of its class name

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** `Direction.EAST` arrived as `b"Dire"`.
- **Cause.** `numpy.asarray` takes the length of a `str` subclass from its value, and the content from its `__str__`.
- **Fix.** A subclass of `str` or `bytes` is converted to the built-in type first.
- **Cost.** None.
- **Test.** `test_string_enum_keeps_its_value`.
