# A misspelled parameter beside a flattened field is ignored

**Found by** a tester of the area `tables`, which was a model.

**Symptom.** A Rust launch runs with the default in place of `lerning_rate = 0.5`. Tagged enums do the same.

**Cause.** serde buffers such tables, so `serde_ignored` sees every key as read.

**Failed attempt.** The table was parsed again for each key, with an invalid value, and the key was unknown if nothing rejected
that value. This [failed valid launches](bug-probe-refuses-valid-parameters.md), [blocked
upgrades](bug-upgraded-run-cannot-resume.md) and [missed keys](bug-date-disables-unknown-key-check.md), so it was removed. Inside
a buffered table, a field that accepts any value cannot be told from an ignored key. The bug is open.

**Test.** The expected failure `unknown_key_in_a_buffered_table_is_refused`.
