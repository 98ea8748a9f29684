# Default and masked weights were misread

**Found by** a tester of the area `tables`, which was a model.

**Symptom.** An edge with a GraphML default weight had the weight 1, and a masked weight had its fill value.

**Cause.** NetworkX keeps defaults in `graph.graph`, and `numpy.asarray` drops a mask.

**Fix.** `edge_default` applies to every graph. A masked weight is NaN, and a masked id is an error.

**Test.** `test_default_weight_of_a_graph_file_applies` and `test_masked_weight_is_nan_and_masked_id_is_refused`.
