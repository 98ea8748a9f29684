# An export lost the columns of a field that held a global's lambda

- **Found by** a tester of the area `caches`, which was a model.
- **Symptom.** If `__getstate__` returned a tuple, a field with weights beside such a lambda became one text.
- **Cause.** The fix of `export-loses-working-columns.md` tested each field with plain `pickle`, which refuses a lambda that a save accepts.
- **Fix.** The test refers to such a function by its global, as a save does.
- **Test.** `test_field_with_a_global_lambda_keeps_its_items`.
