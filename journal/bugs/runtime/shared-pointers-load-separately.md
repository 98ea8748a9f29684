# With serde's `rc` feature from a dependency, a shared value loaded as two

**Found by** the model that fixed [rust-state-loads-differently](rust-state-loads-differently.md).

**Symptom.** Two fields with one `Arc<Mutex<u64>>` no longer shared it after a failover. A `Weak` loaded without its value.

**Cause.** Cargo unifies features, so any dependency makes such a state compile.

**Fix.** If the feature is on, which a constant detects, each checked save walks the state. It fails if one `Arc` or `Rc` occurs twice and holds a lock, a cell or an atomic, or if a `Weak` is alive.
A shared constant passes, since its copies behave alike. A serializer sees only a member's type name and its address, so the pointer is read in an `unsafe` block.

**Rejected.** Restoring the sharing: serde's `Deserialize` of `Arc` always allocates, and has no hook. Refusing the types: a sole owner of an `Arc<Mutex<T>>` loads correctly.

**What remains.** A pointer directly inside a `Box`, a lock or a `#[serde(transparent)]` type never reaches a serializer as a member. Sharing with a global or another actor is not visible in one state.

**Test.** `state_whose_pointers_would_load_with_another_meaning_is_refused`.
