# Job objects that a pool used in several rounds swapped their records

- **Found by** a tester of the area `replay`, which was a model.
- **Symptom.** Two sensors got each other's value in the second round, with status 0.
- **Cause.** An object lost all its attributes once a second thread had used it.
- **Fix.** [Only changed attributes are ignored](shared-parameters-swap-records.md).
- **Test.** `test_shared_object_does_not_swap_records`.
