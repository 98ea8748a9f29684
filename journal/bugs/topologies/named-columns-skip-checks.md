# Named columns and text ids skipped the rules for edge lists

**Found by** a model tester of the area `reports`.

**Symptom.** Comments and repeated headers became edges, float ids became text, and a `#` before the header shifted the columns.

**Cause.** Those files went to a second reader, built on pandas, with none of the first one's rules.

**Fix.** The second reader is gone. The Rust reader resolves names against its header, and reads text ids if most of each key column is text.
Text ids without a header had no way to load, and now take `has_text_header`. Guessing from whether the first row's ids recur was rejected: `a,b` may be both.

**Cost.** A key column that is mostly numbers, with some text, is an error.

**Test.** `test_edge_list_loads_as_written` and `test_ambiguous_edge_list_is_refused` in `python/tests/test_graph_rules.py`, and `python/tests/test_graph_round_trips.py`.
