# A generator without a seed suspended any cached method

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** `eigsh(v0=...)` in a cached method was a `StateError`, and so was `default_rng()`. The previous release ran both.
- **Cause.** A request for entropy, or an access to a global generator, counted as a draw, and `self` had no description from which to derive a seed.
- **Fix.** The actor is described by its address. With any other such argument, a call that requested entropy runs again with other entropy,
  and only a different result is an error. A global generator counts only if its position has changed.
- **No fix for other objects that do draw.** They have no identity that outlasts a load. Their path in the state can change, and one seed for all would give them equal numbers.
- **Cost.** Such a call runs twice. A second instance of the actor's class inside its state gets the actor's numbers.
- **Tests.** `test_cached_method_may_leave_a_generator_unused`, `test_unseeded_generator_of_a_cached_method_depends_only_on_its_actor`.
