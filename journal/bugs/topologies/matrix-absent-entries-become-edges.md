# Absent entries of a matrix became edges

**Found by** a model tester of the area `reports`.

**Symptom.** NaN, masked entries and stored zeros were edges. A matrix in a text file could load as the edge from 0 to 0.

**Cause.** `numpy.nonzero` counts NaN, and `asarray` drops a mask. The test for a matrix in a text file required no header and an integer third column.

**Fix.** NaN and masked entries are absent. Stored zeros, infinities, and 0 beside NaN are errors, because libraries disagree on them. A square table of numbers
with a zero after its key columns, or a repeated edge, is refused. Refusing every square table was rejected: three weighted edges are an ordinary file.

**Cost.** A sparse matrix with stored zeros needs `eliminate_zeros()`. A text matrix of up to 4 rows that is also a plausible edge list still loads as one, as does a table without a header whose row index repeats. No rule can tell them apart: `test_small_matrix_and_repeated_index_have_the_bytes_of_an_edge_list` has NumPy, pandas and NetworkX write the same bytes.

**Test.** `test_absent_matrix_entries_are_not_edges` in `python/tests/test_graph_rules.py`, and `test_matrices` in `python/tests/test_graph_round_trips.py`.
