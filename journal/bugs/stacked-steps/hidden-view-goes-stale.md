# A view in a cache or an opaque object kept its old values

- **Found by** a model, by reading the fix in `unsaved-view-goes-stale.md`.
- **Symptom.** A PyArrow array, or a view in a declared cache, differed from its stacked attribute until a load.
- **Cause.** An attribute with another holder got a private copy unless a search of the actor found that holder.
- **Open.** A fix was built in `93b4f876` and `75558d04`, and undone, because a model that tested it showed worse bugs in plain use.

| Attempt | Failure |
|-|-|
| Keep an array whose object and memory have the addresses that the attribute had before the call | A new array gets both freed addresses, so steps changed a cached initial value. A strong or weak reference would tell, but makes `resize` fail. |
| Keep a new array with an unknown holder if the actor has an object with native fields | A `DataFrame` is one. Sibling rows, views of globals and rebound caches are unknown holders too, so valid actors were suspended, or changed a shared value. |
| Search the caches for a view | 6,000 actors with cached initial weights took 154 s of CPU to start, instead of 1.1 s. |

Replacing such an actor with a load of itself would be exact. It was not built, since a turn can have further handler calls before its state can be saved.

- **Tests.** The expected failure `test_view_in_a_cache_or_an_opaque_object_follows_its_attribute`, and `test_steps_change_no_cached_initial_value` for the regressions.
