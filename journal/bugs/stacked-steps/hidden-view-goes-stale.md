# A view in a cache or an opaque object kept its old values

- **Found by** a model, by reading the fix in `unsaved-view-goes-stale.md`.
- **Symptom.** A PyArrow array, or a view in a declared cache, differed from its stacked attribute until a load.
- **Cause.** An attribute with another holder got a private copy unless a search of the actor found that holder.
- **Fix.** The node remembers the address of each attribute's array. That array is the actor's own, so any later holder has a view of it, and it stays without a search.
  An array that the handler has just assigned may instead be a shared initial value, which a step must not change. It stays if no global or cache holds it,
  and either the actor has an object with native fields, or a cache has a view of it.
- **Not built.** Replacing the actor with a load of itself would need no search, but a turn can have further handler calls before its state can be saved.
  A counted reference to the remembered array would make `resize` fail.
- **Cost.** A search of the caches after such an assignment, if the actor has such an object or is a cache's key. If that actor takes its initial value from a library's own global
  without a `copy()`, the steps change that global, as `+=` in `handle_step` would. A second actor of the process that takes it fails its turn.
- **Test.** `test_view_in_a_cache_or_an_opaque_object_follows_its_attribute`, `test_library_global_is_not_shared_beside_an_opaque_object`.
