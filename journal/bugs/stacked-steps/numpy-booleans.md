# A mask's bytes were read as Rust booleans

- **Found by** a design review, a model.
- **Symptom.** None yet: a byte of 2 from `.view(bool)` was undefined behavior, which the build happened to take for true.
- **Fix.** `is_empty` is read as bytes.
- **Test.** `test_any_byte_but_0_marks_an_empty_vote`. It guards the behavior, and cannot show undefined behavior.
