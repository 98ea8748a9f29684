# One deeply nested Rust state failed the export

**Found by** a tester of the area `tables`, which was a model.

**Symptom.** A tree with a path of 600 nodes made a completed launch exit with 1, without any table.

**Cause.** The export's spool could write a row that was too deep for its reader.

**Fix.** A value over 1,020 levels deep is exported as `encoded_hex`, with the warning.

**Test.** `very_deep_state_is_exported_as_its_bytes`.
