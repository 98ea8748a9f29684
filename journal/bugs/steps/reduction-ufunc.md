# A reduction failed for values that its ufunc combines

**Found by** a model tester of the area `steps`.

**Symptom.** `np.add` of wrapping `uint32`, `np.multiply` of `bool`, and `np.matmul` suspended the reducer.

**Cause.** A ufunc was applied with `accumulate`, which widens small types and does not exist for a ufunc with a signature.

**Fix.** `accumulate` gets the values' dtype, and is used only for an elementwise ufunc that has a loop from and to that dtype.

**Cost.** None.

**Test.** `test_ufunc_combines_like_any_other_function` in `python/tests/test_reductions.py`.
