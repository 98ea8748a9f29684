# GraphML, GML and GEXF files permuted integer keys

**Found by** a model tester of the area `reports`.

**Symptom.** Node 10 got key 2, and node 2 got key 4.

**Cause.** These formats store ids as text, which was sorted as text.

**Fix.** If every id is a canonical integer, the ids are integers. Whole floats in a graph are too, and a GML file needs no labels.

**Cost.** Such a file gives other keys than in the last release.

**Test.** `test_networkx_graphs` in `python/tests/test_graph_round_trips.py`, and `test_numeric_nodes_are_their_own_keys` in `python/tests/test_graph_rules.py`.
