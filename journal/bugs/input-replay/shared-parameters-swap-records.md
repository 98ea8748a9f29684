# Records that captured a shared parameter object swapped their values

- **Found by** a tester of the area `replay`, which was a model.
- **Symptom.** Two actors got each other's samples, with status 0.
- **Cause.** Only the first thread that used an object stored its attributes, so a call's features depended on which thread was first.
- **Fix.** Constant attributes always count. A changed attribute of an object that threads share is stored as a name without a value, and the next
  driver ignores that name in all calls between the same two messages, also in those before the change.
- **Test.** `test_shared_object_does_not_swap_records`.
