# A date drops the parameters of a flattened `Option` (open)

- **Found by** a tester of the area `notebooks`, which was a model.
- **Symptom.** With `start = 2027-01-01` for a `Datetime`, a flattened `Option<Treatment>` is `None`. An untagged enum takes a later variant.
- **Cause.** [The text is deserialized](date-disables-unknown-key-check.md) only after an error, which these types discard.
- **Failed attempt.** Commit `3e46e1c` ran trial deserializations to observe which dates `Datetime` rejects as strings, and converted those.
  A model that tested the area `settings` showed that it also converted a date for a variant that failed for another reason, so a value that
  `606d2c2` reads became `None`. It also depended on two private strings of the `toml` crate. It was undone.
- **Rejected.** Deserializing the text first. A date for a `String` in a flattened `Option` would then be dropped in the same way.
- **Tests.** The expected failures `date_gets_the_type_of_its_buffered_field` and `flattened_option_keeps_a_long_list_of_dates`.
