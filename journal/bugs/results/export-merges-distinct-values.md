# An export gave different Python values the same cells

- **Found by** a tester of the area `operator`, which was a model.
- **Symptom.** `{1: "a"}` and `{"1": "a"}` had equal cells. So had times with another fold, zone or frequency, and pandas indexes and categoricals
  with other names or categories.
- **Cause.** Keys were compared only within one mapping, and `str` and `tolist` were taken as exact.
- **Fix.** A mapping is rendered with the types of its keys, which the export shows only if two types have names with the same first byte in one
  field. A time's tag has what its text omits, so it too appears only where it varies. The pandas objects get `$attributes`.
- **Rejected.** Treating the key type as the mapping's class: every nested table with integer and text keys would have got tags in its JSON.
- **Open.** A `deque`'s `maxlen` and a `defaultdict`'s factory count as the container's type, which is not exported.
- **Tests.** `test_different_values_have_different_cells`.
