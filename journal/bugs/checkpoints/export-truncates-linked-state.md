# The export truncated linked states, and lost the shapes of empty arrays

**Found by** a model tester of the area `operator`.

**Symptom.** A chain of 80 objects was exported as 50 and the text `<too deep>`. `zeros((0, 2))` and `zeros((0, 3))` in one column both
read as `(0, 0)`. `None` and `{"x": None}` gave the same row, and a field named `__filename` made the table unreadable.

**Cause.** The renderer cut off at the JSON parser's depth limit. An empty Parquet list has no inner axes, and a null cell does not
say which level was null.

**Fix.** Deeper objects are listed in segments that `$ref` links. Raising an error instead would have hidden the whole state from
`inspect`. A cycle is a `$ref` too, since `<cycle>` did not say where it led. A field gets a column of shapes or keys where its
cells are ambiguous. Shapes in the file's metadata would have grown with the rows, and readers limit its size.

**Cost.** One more column for such a field.

**Test.** `python/tests/test_export_values.py`, and `test_every_level_of_a_deep_list_is_reachable` in `test_render.py`.
