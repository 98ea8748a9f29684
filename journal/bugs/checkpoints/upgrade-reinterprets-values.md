# After an edit of a type, stored values loaded as other values

**Found by** a model that tested the operator's tools (Python), and one that followed leads (Rust).

**Symptom.** After `int64` became `float64`, queued votes of `[3, 7]` arrived as denormals. In Rust, a stored 100 loaded as 50, and a queued `Withdraw` ran as `Deposit`. Each launch exited with 0.

**Cause.** Nothing recorded the types, and the bytes were valid in both.

**Fix.** [Schemas](../../design/type-formats.md) in data directories, handshakes and checkpoints. A restore, an export, `inspect`, `read_all`, a node and a named client refuse a change that would misread values.

**Cost.** Each handshake carries the schemas. A node refuses a change even if no such value is stored, and then needs a restore.

**Tests.** `crates/seqmail/tests/type_formats.rs`, `crates/seqmail/src/schema/tests.rs` and `python/tests/test_type_formats.py`.
