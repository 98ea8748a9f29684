# A cached bound method made its actor a watched global

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** The actor's next change of its own state stopped the turns of its node.
- **Cause.** The search for a result's shared parts did not follow methods, closures, partials, mapping proxies or a table's arrays, but the watch did.
  A dataclass argument with mutable fields counted as a constant.
- **Fix.** The search follows those, and runs unless every argument is immutable.
- **Cost.** Such a result is not watched.
- **Tests.** `test_result_may_refer_to_its_actor`, `test_argument_may_have_a_cycle_and_change`.
