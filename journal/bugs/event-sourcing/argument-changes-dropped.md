# `apply` dropped the changes to its other arguments

- **Found by** a tester of learning models, a model.
- **Symptom.** A generator passed to `apply` never advanced, and a momentum buffer stayed 0. Every check passed.
- **Cause.** The function gets copies, so that an event and its replay are the same call, and the copies were dropped.
- **Fix.** The copies are compared after the call. A changed array is assigned to the caller's, or to its row in a stack. If another object has
  changed, the value is restored and the function runs again on the originals; the event is recorded only if both runs agree. A changed array that
  is read-only or overlaps another argument is an error.
- **Not chosen.** Read-only copies would refuse momentum, which follows the manual, and break Numba signatures. Copying the state of known
  generators back would miss tensors and nested objects. Running on the originals first would give the replay other alignments and set orders.
- **Wrong guess.** Equal objects were taken to have equal pickles. A tensor's has an address, so tensors are compared through DLPack. That was tested
  with a stand-in for PyTorch.
- **Cost.** One comparison for each array argument. A mutable object costs a copy of the value and another pickle, and a changed one a second call.
- **Tests.** The six tests from `test_a_changed_array_argument_has_the_result_of_a_plain_call` in `test_event_sourced.py`.
