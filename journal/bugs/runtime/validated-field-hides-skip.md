# A validated field hid a skipped variant

**Found by** a model that tested the fixes for type formats and startup files.

**Symptom.** `Training` loaded as `Frozen` in a state that also had a rate between 0 and 1.

**Cause.** The check at registration needs a made-up value of the whole type, and passed if the type rejected each.

**Fix.** Such a type has its real values checked: before each encoding, a serializer compares each variant's index with the one that decodes as its name, and the turn fails.
That type pays one more traversal, and other types one atomic load. Neither was measured. More made-up values were rejected, since no list satisfies every validator.

**Test.** `skipped_variant_beside_a_validated_field_is_found_in_each_value` in `crates/seqmail/src/schema/tests.rs`.
