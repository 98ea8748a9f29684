# Reads of a referenced global instance suspended the actor

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** A `StateError` after a call of its `np.vectorize`, or a use of its `Bounds`, `defaultdict` or `decimal.Context`.
- **Cause.** Each save compared the instance again, by other rules than the node's watches.
- **Fix.** A save compares it only if it has a part that no watch covers. The comparison at a load ignores those four effects too, or the actor would get a copy.
- **Cost.** None; such saves no longer pickle the global.
- **Test.** `test_global_instance_keeps_its_identity_when_caches_fill`.
