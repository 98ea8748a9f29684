# A misspelled parameter beside a flattened field is ignored

**Found by** a tester of the area `tables`, which was a model.

**Symptom.** A Rust launch runs with the default in place of `lerning_rate = 0.5`. Tagged enums do the same.

**Cause.** serde buffers such tables, so `serde_ignored` sees every key as read.

**Failed attempt.** The table was parsed again for each key, with an invalid value, and the key was unknown if nothing rejected
that value. This [failed valid launches](probe-refuses-valid-parameters.md), [blocked
upgrades](../input-replay/upgraded-run-cannot-resume.md) and [missed keys](date-disables-unknown-key-check.md), so it was removed. Inside
a buffered table, a field that accepts any value cannot be told from an ignored key. The bug is open.

**Why no safe check exists.** `parse_parameters` sees only the calls that a type makes to the deserializer and to its error type. serde copies
a buffered table into its private `Content` first, and drops an unused entry without any call. A flattened field that keeps every key and
value, such as a `serde_value::Value`, makes the same calls and succeeds for the same inputs. So any check that refuses the misspelled
key also refuses that valid file. These were considered, and not built:

- A repeated key makes a derived struct report `duplicate_field`, which proves that a key is read. A map or a hand-written visitor reports nothing, like an ignored key.
- A key that is not a string exposes a map with string keys, but no other. Like each probe, it passes invalid input to the application's code.
- A comparison with the serialized result needs a new `Serialize` bound, and refuses keys with `alias` or `skip_serializing`.

**Test.** The expected failures `unknown_key_in_a_buffered_table_is_refused`, `unknown_key_in_a_tagged_enum_is_refused` and
`unknown_key_in_an_untagged_enum_is_refused`.
