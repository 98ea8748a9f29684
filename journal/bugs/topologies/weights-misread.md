# The weight `"1,204"` loaded as 1.204

**Found by** a model tester of the area `reports`.

**Symptom.** Grouped digits scaled weights by 1/1000. NetworkX dictionaries and an index out of range gave NaN, and `weight=0` was also the source.

**Cause.** Each field chose its own decimal mark, any failure was NaN, and the weight column was chosen after the keys.

**Fix.** `weights.rs` requires one mark for the file, and evidence that it is not a thousands separator. Other text is an error. The weight column is chosen
first and checked, and NetworkX dictionaries are parsed.

**Cost.** A file with semicolons whose fractional weights all look like `2.500` is refused.

**Test.** `test_edge_list_loads_as_written` and `test_ambiguous_edge_list_is_refused` in `python/tests/test_graph_rules.py`.
