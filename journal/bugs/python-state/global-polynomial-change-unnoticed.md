# A change of a global `np.poly1d` was not reported

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** A failover silently reset its coefficients, and likewise a table's `attrs`.
- **Cause.** An attribute with a descriptor of the same name counted as a cache. A table's watch covered only its cells and labels.
- **Fix.** A set attribute behind a property with a setter is data, and `attrs` is watched.
- **Cost.** None.
- **Test.** `test_change_behind_a_property_is_named`.
