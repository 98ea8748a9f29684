# A recorder rounded integers

- **Found by** a tester of the area `control`, which was a model, and by a review of the design.
- **Symptom.** An `int` attribute with values on both sides of 2^63 loaded as `float64`. So did integers beside a NaN or an empty list, and `float32`
  arrays beside an initial `0`.
- **Cause.** The column's type came from the element types alone, and Python's values choose those.
- **Fix.** An attribute with several types gets one more pass, which finds the types that hold every value. Its own dtype is preferred, and text is
  the last resort. A list that NumPy would round, such as `[1, 2**63 + 1]`, gets an integer dtype, or else fails the step.
- **Cost.** The export's version is 3.
- **Tests.** `test_column_holds_values_of_several_types_exactly`, `test_other_values_fail_the_step`.
