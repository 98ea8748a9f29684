# Ids that differ in leading zeros were merged

**Found by** a tester of the area `tables`, which was a model.

**Symptom.** The tree paths `0`, `00` and `000` became one actor.

**Cause.** Nothing compared the spellings of one key.

**Fix.** The reader records each key's digit count, and refuses a second one. `has_text_header` loads such ids as text. Requiring one width
for the whole file was rejected, since it refuses files in which nothing merges.

**Cost.** One byte for each key while a file loads, or a hash table entry for each id above 4,194,303.

**Test.** `test_ambiguous_edge_list_is_refused` and `test_edge_list_loads_as_written`.
