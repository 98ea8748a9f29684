# A first edge was dropped as a pandas header

**Found by** a tester of the area `parsers`, which was a model.

**Symptom.** The row `,0,1,gap` was lost, even with `has_numeric_header=False`.

**Cause.** Any text after `,0,1` counted as a column name, and that rule ignored the option.

**Fix.** The option overrides the rule. Without it, the row is an edge if its label repeats, a header above a numeric index or a
numeric column, and otherwise an error.

**Test.** `test_edge_list_loads_as_written` and `test_ambiguous_edge_list_is_refused`.
