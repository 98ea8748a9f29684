# Input with padding kept a run from resuming

Found by a tester, which was a model, in the test area `clients`. With an `Array` of an aligned structured dtype, every
second driver failed with "the first 103 input messages ... differ".

## Cause

NumPy leaves the bytes between fields, and those of a `longdouble` above 80 bits, uninitialized. They were sent and
digested.

## Fix

Such input is compared by its fingerprint, which ignores padding: see `equal-input-blocks-resume.md`. An array that
seqmail converts has zeros there, so it carries no heap contents. An array that needs no conversion is sent as it is.

## Test

`test_run_resumes_with_equal_input_and_refuses_a_changed_value` in `python/tests/test_equal_input.py`.
