# A stored cached result could be only two thirds as deep as before

- **Found by** a model that tested the area `copies`. Release 606d2c2 did not have the bug.
- **Symptom.** An actor stored a chain of 400 objects whose `__reduce__` passes the next one as an argument. Its save failed with a `RecursionError`.
- **Cause.** [Saving an instance's key](stored-result-property-changes.md) nested the arguments in another tuple, which cost `pickle` a third level for each object.
- **Fix.** The arguments follow the key in one tuple. No release has saved the earlier form.
- **Test.** `test_stored_result_may_be_a_deep_chain`.
