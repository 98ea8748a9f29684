# A misspelled parameter beside a flattened field was ignored

**Found by** a tester of the area `tables`, which was a model.

**Symptom.** A Rust launch ran with the default in place of `lerning_rate = 0.5`. Tagged enums did the same.

**Cause.** serde buffers such tables, so `serde_ignored` sees every key as read.

**Fix.** The table is parsed again for each key, with a value that no type accepts. The key is unknown if nothing rejects that value.
Testing only whether the parse succeeds was rejected: an untagged enum or a flattened `Option` recovers from the error, and a valid key
would be refused.

**Cost.** One parse for each key, up to 16 MiB in total.

**Test.** `unknown_key_in_a_buffered_table_is_refused`.
