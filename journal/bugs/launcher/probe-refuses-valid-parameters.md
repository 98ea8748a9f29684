# The probe for unknown keys failed valid launches

**Found by** a tester of the area `parsers`, which was a model.

**Symptom.** A `deserialize_with` function panicked, and a newtype of `CString` was an unknown key.

**Cause.** The probe passed invalid values to the application's code, and took acceptance to mean that a key was not read.

**Fix.** The probe is removed. Limiting it to buffered tables was rejected, since the same fields can occur there.

**Cost.** [Misspelled keys in buffered tables](rust-misspelled-parameter-accepted.md) are accepted again.

**Test.** `valid_parameters_of_buffered_and_custom_types_are_accepted`.
