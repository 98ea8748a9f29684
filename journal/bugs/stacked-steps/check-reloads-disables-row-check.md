# `check-reloads` turned the row check off

- **Found by** a tester of the fixes to stacked steps and simulations, a model.
- **Symptom.** It exited with 0 for a model that mixes rows.
- **Cause.** Recording made every stack a single row.
- **Fix.** At every third step, three quarters of the actors run as real stacks, if more than two are ready. That includes step 0, because single rows can erase the differences that the check needs.
- **Cost.** Those calls are not recorded.
- **Test.** `test_stacked_rows_are_checked`.
