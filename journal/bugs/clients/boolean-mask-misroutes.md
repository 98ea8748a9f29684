# A boolean mask in place of keys addressed the actors 0 and 1

Found by a model that tested the `reports` area. `multicast` with a pandas mask or a list of `bool` sent every message
to those two actors.

**Cause.** `bool` is a subclass of `int`, and `extract_key` accepted it.

**Fix.** `extract_key`, which every key passes, rejects the booleans of Python and NumPy.

**Test.** `test_boolean_mask_is_rejected_as_keys` in `python/tests/test_client_outcomes.py`.
