# A date dropped the parameters of a flattened `Option`

- **Found by** a tester of the area `notebooks`, which was a model.
- **Symptom.** With `start = 2027-01-01` for a `Datetime`, a flattened `Option<Treatment>` was `None`. An untagged enum took a later variant.
- **Cause.** [The text was deserialized](bug-date-disables-unknown-key-check.md) only after an error, which these types discard.
- **Fix.** A trial deserialization with its own error type observes which dates `Datetime` rejects as strings, and only those are converted.
  Unlike the [removed probe](bug-probe-refuses-valid-parameters.md), it passes only the file's values.
- **Rejected.** Deserializing the text first. A date for a `String` in a flattened `Option` would then be dropped in the same way.
- **Cost.** A section with dates is deserialized up to 102 times. Beyond 100 buffered `Datetime`s, a date for a `String` must be quoted.
  The trial depends on two private strings of the `toml` crate, which the tests cover.
- **Tests.** `date_gets_the_type_of_its_buffered_field`, `flattened_option_keeps_a_long_list_of_dates`.
