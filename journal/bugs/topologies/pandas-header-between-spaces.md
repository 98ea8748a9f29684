# pandas' header `0 1` loaded as an edge

- **Found by** a model that tested graph files (`reports`), as a lead.
- **Symptom.** A table from `to_csv(sep=" ", index=False)` with two unnamed columns gained the edge from 0 to 1. With 64-bit ids, that shifted every key by 2.
- **Cause.** The row `0 1` was always an edge, because most edge lists from NetworkX and NumPy start with it.
- **Fix.** It is an error that names `has_numeric_header` if the other rows suggest that the ids do not start at 0: the edge would be isolated,
  and the other rows could neither connect nor pair all keys from 2 to their largest.
- **Failed attempt.** Also refusing a dense graph in which key 0 is a leaf, to catch ids from 1. A model that tested the change found that this refused
  NetworkX's Les Misérables graph.
- **No fix for the rest.** For every list of edges `E`, pandas writes for `E` the bytes that `numpy.savetxt` writes for `[(0, 1), *E]`. No reader can give both their graph.
- **Rejected.** Refusing every such file, which would stop the documented and far more common use.
- **Cost.** A real edge list of that shape needs `has_numeric_header=False`.
- **Tests.** `test_pandas_header_between_spaces_is_not_an_edge`. `test_first_edge_from_0_to_1_has_the_bytes_of_a_pandas_header` shows the equal bytes,
  and `test_pandas_header_above_ids_from_0_is_not_an_edge` is the expected failure.
