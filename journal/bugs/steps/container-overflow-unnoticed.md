# A reduction missed overflows inside containers

**Found by** a model's audit of the manual's limits.

**Symptom.** A sum of `int16` arrays in a tuple, a dictionary or an object wrapped around without an error.

**Cause.** The check widened only values that have a dtype themselves.

**Fix.** A pickler finds the NumPy values in any container. The block is also reduced with wider copies and with checked arrays, and the results are compared.
Checking each call of `combine` would pickle a growing list 255 times.

**Cost.** One pickle of a block's values, and two more reductions if they hold NumPy integers.

**Test.** `test_overflow_in_a_container_is_an_error` in `python/tests/test_reductions.py`.
