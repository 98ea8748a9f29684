# An optional parameter with a string annotation was required

**Found by** a tester of the area `tables`, which was a model.

**Symptom.** A `TypedDict` key with the annotation `"NotRequired[float]"` was reported as missing.

**Cause.** Python computes `__required_keys__` without evaluating string annotations.

**Fix.** The qualifiers come from the evaluated annotations.

**Test.** `test_composite_parameters_are_converted_or_refused`.
