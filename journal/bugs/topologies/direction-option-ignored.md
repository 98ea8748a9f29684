# `Topology.load` ignored the options of other formats

**Found by** a model tester of the area `reports`.

**Symptom.** `columns=(1, 0)` did not reverse a matrix, nor `rows="target"` an edge list. A `%MatrixMarket` file loaded as an edge list.

**Cause.** Each format took the options that it knew, and nothing checked the rest. The banner had to start with exactly `%%`.

**Fix.** Each format lists its options, and any other raises `TypeError`. The banner may follow any `%` signs and spaces, and a size line without one is refused too.

**Cost.** None.

**Test.** `test_option_of_another_format_is_refused` in `python/tests/test_graph_rules.py`.
