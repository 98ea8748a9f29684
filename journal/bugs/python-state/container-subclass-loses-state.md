# Subclasses of containers lost attributes and entries in a load

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** A bounded `OrderedDict` kept 3 of 7 entries, and attributes of subclasses of `Counter`, `defaultdict` and `ndarray`
  were reset.
- **Cause.** Their inherited `__reduce__` omits the attributes, and calls the subclass's constructor and `__setitem__` before the
  attributes exist. The verification only asked whether the load raises.
- **Fix.** `_subclasses.py` creates such an instance with `__new__`, fills it through its base, and saves the attributes that a
  library's pickling omits. Any remaining difference is a `StateError` that names the attribute (`_load_check.py`).
- **Cost.** A verifying load also walks the state. Its share of a node's time is unchanged, except for first saves.
- **Tests.** `test_exact_loads.py::test_subclass_keeps_its_content_and_attributes` and
  `test_difference_after_a_load_is_refused_and_named`.
