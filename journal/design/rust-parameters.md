# Rust parameters: compare the input with the serialized result

Supersedes `journal/bugs/launcher/rust-misspelled-parameter-accepted.md`, which has the failed probes.

serde buffers the table of a flattened field or an enum, and drops unknown keys without a call that a deserializer can see. `parse_parameters`
therefore serializes the result, and refuses an input key or element that it lacks. The cost is one derive, and a refusal of `alias`,
`skip_serializing` and a set with a repeated element.

| Option | Result |
|-|-|
| Serialize to TOML | Fails for valid values: a `u64` above `i64::MAX`, or `None` in a list. JSON holds both. |
| Drop `serde_ignored` | A misspelled required key would be reported as a missing one, and a `skip_deserializing` field would pass. It stays. |
| Parse the `toml::Table`, and its text if that fails | The table presents a date as a string, so a flattened `Option` silently became `None`. Only the text is parsed now, and a date for a `String` is an error. |
| Compare the values of leaves too, to find a `skip_deserializing` field in a flattened struct | Not built. It would refuse every conversion, such as degrees to radians or `60s` to `1m`. |
| Pair an array's elements with a struct's fields | The JSON object is sorted by key. Only the length is compared, and a nested array is refused. |
