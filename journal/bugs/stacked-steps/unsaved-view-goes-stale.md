# An unsaved view of a stacked attribute kept its old values

- **Found by** a tester of learning models, a model.
- **Symptom.** A view that `__getstate__` omits predicted with the untrained weights, until a failover created it again.
- **Cause.** An array with another reference is replaced by a private copy, and only the saved state was searched for the old memory.
- **Fix.** The actor's actual objects are searched too, apart from globals. If only unsaved ones refer to the array, it stays, and the steps write to it.
- **Not chosen.** An error would refuse a class that follows the manual. Keeping every array that has an unknown reference would let a step write to a global initial value.
- **Cost.** For such an actor, each other handler call costs a copy, a search and a pickle.
- **Test.** `test_unsaved_view_follows_its_stacked_attribute`, and `test_generated_stacks.py`.
