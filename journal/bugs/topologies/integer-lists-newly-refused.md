# Integer edge lists with ordinary comments were refused

**Found by** a tester of the area `parsers`, which was a model.

**Symptom.** `# layers 1, 2, 3` below an index, `2,3 # unmeasured, see notes` and a first row `0,1,?` were errors. A graph with a
string as `edge_default`, and a masked `numpy.matrix`, raised too.

**Cause.** The checks for labels that contain a comment marker also applied to columns of numbers. Default and masked weights
assumed a dictionary and a plain array.

**Fix.** A marker and a space start a comment in a numeric first column, and after an integer key. `?` is no column name. Only a
mapping has defaults, and a masked matrix is converted to an array.

**Cost.** Two cases stay errors, with an upgrade step: `# e2,4,5` among labels has the shape of the row `% gain,2,3`, and `002`
beside `2` that of the distinct ids `00` and `0`.

**Test.** `test_edge_list_loads_as_written`, `test_comment_after_a_key_may_contain_the_delimiter`,
`test_edge_default_that_is_no_mapping_is_ignored` and `test_masked_matrix_is_a_table`.
