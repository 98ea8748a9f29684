# A tab-separated pandas file with an empty last column loaded its index as the source

- **Found by** a model that tested the area `adoption`.
- **Cause.** Rows omit their last empty fields, so the header had one name too many. A split at spaces, which drops the index's empty name,
  had the right number and replaced it.
- **Fix.** A header that has more fields than the row under the rows' own delimiter is not split again. Between spaces, a row keeps a last `""`.
- **The same kind.** A model that tested the area `copies` showed that `i,j,note` above `0,2,10,` hid an unnamed index. A writer that ends each row
  with a delimiter gives the same bytes, so the file is refused if its first column has the row numbers. Another index still loads as the source.
- **Test.** The cases with an empty last field in `test_edge_list_loads_as_written`.
