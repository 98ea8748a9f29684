# A changed attribute of a `KDTree` subclass was not detected

Found by a tester, which was a model, in the test area `launch`, as a lead from reading the code.

## Cause

The fingerprint of any `cKDTree` covered only the fields of that class, since its pickled nodes hold addresses.

## Fix

For a subclass, it also covers everything that is pickled, except the buffer of the nodes (`python/seqmail/_input.py`).

## Test

`test_changed_attribute_of_a_tree_subclass_is_refused` in `python/tests/test_equal_input.py`.
