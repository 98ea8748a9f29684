# An instance from a global's `cached_property` became a copy

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** `self.region == WORLD.home` was false after a failover.
- **Cause.** That of `lazy-function-blocks-load.md`. Also, a save could precede the comparison that gave the value its path.
- **Fix.** The same, and the value gets its path when it is computed.
- **Cost.** None besides.
- **Test.** `test_lazy_parts_of_a_global_keep_their_identity`.
