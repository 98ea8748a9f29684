# Records of distinct tasks got each other's values

- **Found by** a tester of the area `resume`, which was a model.
- **Symptom.** Actors got the gains of others, with status 0.
- **Cause.** A task was one digest of its scalars. One that varies, such as a path or a thread's id, spoiled it, and a worker's index hid the job's fields.
- **Fix.** Each value has its own digest, and the closest match wins, with the function's captured values first. An object's attributes are taken when it is first
  seen, since a shared object's counters would otherwise decide.
- **Test.** `test_varying_value_does_not_swap_records`.
