# Rust's `None` and `Some(None)` were exported alike

- **Found by** the model that fixed the export of map keys.
- **Symptom.** Both were `null`, and so was `Some(())`.
- **Cause.** States were rendered through a CBOR value, which has no `Some`.
- **Fix.** They go through `serde-content`, which keeps all of serde's data model. A `Some` whose content is `null`, or another such `Some`, is `{"$some": ...}`.
- **Rejected.** A serializer of our own around the CBOR one: about 40 forwarding methods for one case.
- **Cost.** A field with such a value is JSON text.
- **Test.** `nested_options_are_rendered_differently`.
