# A `Datetime` parameter disabled the probe for unknown keys

**Found by** a tester of the area `parsers`, which was a model.

**Symptom.** A misspelled key in a tagged enum was accepted if a `Datetime` field was set.

**Cause.** A `toml::Table` presents a date as a string to anything that buffers it, and `Datetime` rejects a string, so every
probe failed. For the same reason, a valid `Datetime` in a flattened struct was an error.

**Fix.** A section that fails as a table is deserialized from its text, which keeps dates. The probe is removed, so [the
misspelled key](rust-misspelled-parameter-accepted.md) is an open bug, with or without a date.

**Test.** `valid_parameters_of_buffered_and_custom_types_are_accepted`.
