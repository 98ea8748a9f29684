# Equal input with other pickled bytes kept a run from resuming

Found by a tester, which was a model, in the test area `reports`. A constant `KDTree` or SciPy distribution as input
failed every second driver.

## Cause

The digest covered the pickle. That holds addresses, the state of the global generator, the order of sets, and which
objects are shared.

## Fix

Version 3 of the input digests covers a fingerprint of the value (`seqmail-python/src/fingerprint.rs`). It follows
`__reduce_ex__` as pickle does, without identity or the order of sets, and has rules for arrays, `KDTree` and the global
generators. The message itself is unchanged, and input that an earlier release has accepted is still compared by its
bytes. The cost is a second pass over each pickled input message.

A canonical pickle was rejected: it changes what the actor receives, and the bytes of existing runs. Storing the input
for a comparison by value doubles the disk space. A run of an earlier release with such input still cannot resume, since
it has only a checksum of bytes that no driver can reproduce. Neither can a run whose input has another type that
pickles an address or a clock. [Cycles through a set](cyclic-set-blocks-resume.md) have their own entry.

## Test

`test_run_resumes_with_equal_input_and_refuses_a_changed_value` in `python/tests/test_equal_input.py`.
