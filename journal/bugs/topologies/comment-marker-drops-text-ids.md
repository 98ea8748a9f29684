# A comment marker in an id dropped edges and merged nodes

**Found by** a tester of the area `tables`, which was a model.

**Symptom.** A CSV from pandas lost the rows that start with `% body fat` or `# of visits`, and `Room # 1` and `Room # 2` became one node. A
Markdown separator row and a repeated header in another case became edges.

**Cause.** An earlier fix moved text ids from pandas to the shared reader, for which a marker before a space was always a comment.

**Fix.** Such a line with the shape of a row is an error, unless the id occurs elsewhere without the marker and never with it. The separator
and the header are errors too. Refusing every such line was rejected, because a disabled edge `# B,D` is a documented comment. The same
bytes from pandas, with a source `# B` that is never a target beside an id `B`, therefore still lose that edge (the expected failure
`test_pandas_file_with_the_bytes_of_another_edge_list`).

**Cost.** A real comment with the shape of a row is refused if its first field is no known id or label.

**Test.** `test_ambiguous_edge_list_is_refused` and `test_edge_list_loads_as_written`.
