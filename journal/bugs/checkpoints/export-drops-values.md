# The export dropped, rounded or merged Python values

**Found by** two model testers, of the areas `operator` and `clients`.

**Symptom.** With no warning, a `SimpleNamespace` of weights became six rounded numbers in a text, and an object with `__reduce__` its
address. `{1: a, "1": b}` lost an entry, a flag without a name became null, times lost their unit, and a container subclass its
attributes. One `None` in a list of 64-bit ids made pandas round the whole column. A key that referred to its own dictionary
overflowed the stack, and the row became `encoded_hex`.

**Cause.** The renderer was written for `inspect`, and fell back to `str` for every type that it did not know. Nothing checked that
two values stayed different.

**Fix.** `str` is used only for listed types whose text is exact. Any other object is rendered from its attributes, or from what `pickle`
saves of it, and otherwise raises. Such text carries its type as far as the column, which keeps the type only if the field mixes types:
keeping it always would have changed every list of objects with an enum. An object's class is kept in the same way. Colliding keys get their type's name. An underscore
would have depended on the order of insertion, and so put one key in different columns in different rows.

Converting integer lists in `read_table` alone was rejected, because `pd.read_parquet` is the documented reader. Those lists are JSON text.

**Cost.** Such fields have other columns than before. A random generator is now exported with its whole state.

**Test.** `python/tests/test_export_values.py`, and `test_key_that_refers_to_its_dictionary_is_rendered` in `test_render.py`.
