# The row check took all pickled votes for equal

- **Found by** a tester of learning models, a model.
- **Symptom.** `mean(axis=0)` inside a dictionary committed in every step.
- **Cause.** A value that formed no array, and a set of keys, became one constant.
- **Fix.** Such a value is compared by its pickle and its floats, and keys as integers.
- **Test.** `test_pickled_vote_that_mixes_rows_fails`, `test_set_of_keys_that_mixes_rows_fails`.
