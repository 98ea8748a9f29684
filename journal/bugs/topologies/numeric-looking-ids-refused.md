# Text ids that resemble numbers were refused

**Found by** a tester of the area `tables`, which was a model.

**Symptom.** Files with ids such as `1`, `V1`, `6140.05` or `3,4` had loaded in the last release, and no option loaded them. Nor did the
column name `#node1`.

**Cause.** An earlier fix required a majority of text in each key column of the first 1,000 lines.

**Fix.** Python reads a refused file again with text ids, and judges all its ids by the last release's rule. Integers that are only damaged,
by `NA` or by rounding, stay an error unless `has_text_header` is set. A column's name may include the header's comment marker.

**Cost.** A refused file is read twice.

**Test.** `test_edge_list_loads_as_written`.
