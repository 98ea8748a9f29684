# Unquoted row names became the sources

**Found by** a model tester of the area `reports`.

**Symptom.** A table from R's `write.table(quote=FALSE)` or pandas' `index_label=False` loaded with its columns shifted by one.

**Cause.** A short header was aligned only for quoted rows. The test for an index then used the misaligned names to exclude columns.

**Fix.** `columns.rs` tries both alignments before any name is used. If both fit, quotes or row numbers decide, and otherwise it is an error.
A first version took the width from the longest row alone, so one note after an edge of a ring would have shifted the file.

**Cost.** `source,target` above three integer columns now needs `columns` or a third name.

**Test.** `test_edge_list_loads_as_written` and `test_ambiguous_edge_list_is_refused` in `python/tests/test_graph_rules.py`.
