# With serde's `rc` feature from a dependency, a shared value loaded as two

**Found by** the model that fixed [rust-state-loads-differently](rust-state-loads-differently.md).

**Symptom.** Two fields with one `Arc<Mutex<u64>>` no longer shared it after a failover. A `Weak` loaded without its value.

**Cause.** Cargo unifies features, so any dependency makes such a state compile.

**Fix.** If the feature is on, which a constant detects, each checked save walks the state. It fails if one `Arc` or `Rc` occurs twice and holds a lock, a cell or an atomic, or if a `Weak` is alive.
A shared constant passes, since its copies behave alike. A serializer sees only a member's type name and its address, so the pointer is read in an `unsafe` block.

**Rejected.** Restoring the sharing: serde's `Deserialize` of `Arc` always allocates, and has no hook. Refusing the types: a sole owner of an `Arc<Mutex<T>>` loads correctly.

**Wrappers.** The first fix missed a pointer directly inside a `Box`, a lock, a cell or another pointer, such as `RefCell<Weak<Node>>`, because serde passes through those without a call of the serializer.
The check now follows them by the member's type name (`schema/pointers.rs`).

**What remains.** A `#[serde(transparent)]` type or a `Serialize` by hand hides the pointer. `Handle(Arc<Mutex<u64>>)` and `Handle(Arc<u64>)` then have the same name, size and serializer calls,
and only the first loads wrongly, so no check can accept exactly the right one. Refusing two equal first words would read padding, and refuse interned strings. Refusing a lock that occurs twice at one
address would miss that example, and refuse the temporaries of `serde(into)`. Sharing with a global or another actor is not visible in one state.

**Tests.** `state_whose_pointers_would_load_with_another_meaning_is_refused`, `pointer_directly_inside_a_box_a_lock_or_another_pointer_is_checked`, and the expected failure `pointer_in_a_transparent_type_is_checked`.
