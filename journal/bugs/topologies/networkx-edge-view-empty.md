# `Topology(graph.edges)` was an empty graph

**Found by** a model tester of the area `reports`.

**Symptom.** A NetworkX edge view gave no edges, and columns of unequal length lost rows.

**Cause.** The view is a mapping, so each edge passed for a column name. An empty first column meant an empty table.

**Fix.** A mapping that is also a set is iterated. Columns must be sequences of one length. A dictionary with keys other than text may be adjacency lists, and needs `columns`.

**Cost.** None.

**Test.** `test_networkx_edge_view_is_a_table` and `test_malformed_table_is_refused` in `python/tests/test_graph_rules.py`.
