# The row check missed mixed outputs, and refused an inferred dtype

- **Found by** a tester of the fixes to stacked steps and simulations, a model.
- **Symptom.** A timestamp or a reference cycle hid a mixed value. `np.array([0.5, 0])` as votes suspended a valid model.
- **Cause.** All floats of a row shared one tolerance, a failed pickle was ignored, and votes were compared before their conversion.
- **Fix.** Each float has its own tolerance, a cycle is pickled with the memo, and votes and contributions are compared in their format.
- **Test.** `test_large_float_does_not_hide_a_mixed_one`, `test_cyclic_output_that_mixes_rows_fails`, `test_votes_are_compared_in_the_format_of_their_recipient`.
