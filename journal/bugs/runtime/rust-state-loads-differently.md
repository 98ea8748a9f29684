# A Rust state passed the load check, and loaded as another value

**Found by** a model that tested the clients.

**Symptom.** After an interruption, two fields with one `Arc<Mutex<u64>>` no longer shared it. An enum whose first variant had `#[serde(skip)]` loaded `Training` as `Frozen`.

**Cause.** Our manifest enabled serde's `rc` feature, which Cargo passed on to every application. And serde's derive counts a skipped variant only when it serializes.

**Fix.** The feature is off, so an application has to ask for it. Registration encodes a made-up value with the last variant of each enum, and panics if that does not decode again.
A reply or an output is checked at its first use. Comparing the loaded state at each save was rejected: it misses messages, and the bytes of a `HashMap` differ anyway.

**Left.** A dependency of the application can [still enable `rc`](shared-pointers-load-separately.md). A type that rejects the made-up values was [fixed later](validated-field-hides-skip.md).

**Tests.** `skipped_variant_before_another_is_found_at_any_depth`, and the last three in `crates/seqmail/tests/type_formats.rs`.
