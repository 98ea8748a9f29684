# `Topology(graph.edges)` dropped the weights

- **Found by** a model that reviewed the fixes of graph loading, as a lead.
- **Symptom.** `weights` was `None` for the edge view of a weighted graph, and `weight="size"` was an error.
- **Cause.** The view was read as pairs, although it maps each edge to its attributes.
- **Fix.** Its weights are read as a graph's are. A view that yields only pairs, such as `graph.edges(node)`, has none.
- **Cost.** A `weight` attribute that is not a number is an error here too.
- **Test.** `test_networkx_edge_view_keeps_its_weights`.
