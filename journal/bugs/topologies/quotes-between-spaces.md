# Quoted fields between spaces shifted or split the columns

- **Found by** a model that tested the area `notebooks`.
- **Symptom.** `1 3 "" 0.25 8.5` had the weight 8.5. Without a header, `"0,1" "1,1"` was split at its commas.
- **Cause.** The splitter dropped every empty field, to merge runs of spaces. The delimiter was the first that gave two fields.
- **Fix.** It reads one field at a time, and keeps an empty one that was quoted. A space between a line's first two quoted fields is its delimiter.
- **Rejected.** Replacing `""` before the split would also change an escaped quote inside a field.
- **Tests.** `test_quoted_empty_field_between_spaces_keeps_its_column` and `test_quoted_ids_between_spaces_may_contain_commas`.
