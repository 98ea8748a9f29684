# A state with a function from a global's `cached_property` never loaded again

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** After one kill, each load raised `KeyError`.
- **Cause.** The function was saved by a path that only a process has that has computed the property.
- **Fix.** Resolving a path computes each `cached_property` on it.
- **Cost.** A load, also by a client, may run that property.
- **Test.** `test_lazy_parts_of_a_global_keep_their_identity`.
