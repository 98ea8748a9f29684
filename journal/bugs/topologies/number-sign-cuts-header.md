# A `#` in a name or a label reversed or dropped edges

**Found by** a model tester of the area `reports`.

**Symptom.** `Target neuron #,Source neuron #` reversed the graph, `contact #3` lost its weight, and a row `#00ff00,2,5` was skipped.

**Cause.** Every ` #` started a comment. The rest of the header then passed for a title.

**Fix.** With a delimiter, a comment starts only after a number or in the last field. A comment line that is also a valid row is an error, and so is an ignored
line that names the target before the source. Counting the fields would not do, because the count is unknown while the layout is detected.

**Cost.** A row that is commented out needs a space after the `#`, unless its first column is an integer key.

**Test.** `test_edge_list_loads_as_written` and `test_ambiguous_edge_list_is_refused` in `python/tests/test_graph_rules.py`.
