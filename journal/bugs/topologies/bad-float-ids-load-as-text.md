# One bad line turned numeric ids into text

**Found by** a tester of the area `parsers`, which was a model.

**Symptom.** A file with ids such as `3.0` and a truncated line loaded with permuted keys. With named columns, so did plain
integers with a row `pre,post`.

**Cause.** The second read, with text ids, counted only digit strings as integers, and required no majority with named columns.

**Fix.** Float formats count as integers, and the majority rule applies with named columns too.

**Cost.** Text ids whose sources are mostly integers need `has_text_header`, since `V1,V2` has the shape of `pre,post`.

**Test.** `test_edge_list_loads_as_written` and `test_ambiguous_edge_list_is_refused`.
