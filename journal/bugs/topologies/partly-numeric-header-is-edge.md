# The header `0,1,weight` loaded as an edge

**Found by** a tester of the area `tables`, which was a model.

**Symptom.** A data frame with unnamed key columns and added weights gained the edge from 0 to 1, and lost its weights.

**Cause.** The check for pandas' header required every field to equal its index.

**Fix.** Fields after the first two may be names. `weight` above numbers makes the row a header, and another name above numbers is an error.
Above labels, the row has the bytes of a labeled edge, and is refused only if the other keys do not start near 0 (the expected failure
`test_pandas_file_with_the_bytes_of_another_edge_list`).

**Test.** `test_ambiguous_edge_list_is_refused` and `test_edge_list_loads_as_written`.
