# After an edit of its type, a Rust hook misread a stored record or reply

**Found by** the model that added the type formats, as a gap in them.

**Symptom.** A recorded `u32` of 100 was an `i32` of 50 in the next driver.

**Cause.** Only registered types had a recorded schema.

**Fix.** The input log has each schema once in each file, and its digest before each `record` result and each `request`. A new driver applies the relation of stored states, so it accepts a widening or an appended variant.
The entries count if accepted input follows them, like the results. A log of an earlier release has none, and is trusted.

**Wrong guess.** Outputs to `run.receive` seemed to need the same, which was built and removed: a restore already refuses another format once a registered output has been acknowledged.

**Test.** `edit_that_would_misread_a_stored_value_is_refused`.
