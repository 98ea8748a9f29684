# A timed progress report after a thread pool blocked every resumption

- **Found by** a tester of the area `resume`, which was a model.
- **Symptom.** An unchanged program failed with "after other messages than an earlier driver".
- **Cause.** The pool's waits were at other positions in each driver, and that forbade every later call without a stored value.
- **Fix.** Such a call is refused only if a stored call of its own function and thread is at another position.
- **Test.** `test_timed_report_does_not_block_a_resumption`.
