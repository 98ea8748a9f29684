# The export of a Rust state merged map keys

**Found by** a model tester of the area `leads`.

**Symptom.** A map with the keys `None` and `Some("null")` was exported with one entry, and no warning.

**Cause.** Each key became its JSON text, and the last of two equal texts won.

**Fix.** A key whose text is taken gets an underscore, and so does one that the rendering reserves, such as `$float`. String keys keep their names.

**Cost.** A set of the keys for each rendered map.

**Test.** `map_keys_with_equal_text_keep_their_entries` in `crates/seqmail/src/render.rs`.
