# Ctrl-C during `receive` lost an output

Found by a model that tested the `clients` area. 24 of 24 interrupts each lost one output, which the next
acknowledgement removed from the inbox.

**Cause.** Signals were polled every 50 ms. A message that arrived between the signal and the poll was taken from the
queue, and the interpreter then raised `KeyboardInterrupt` in place of the result.

**Fix.** `receive` and `poll` wait without taking, run the due signal handlers, and only then take the message, without
blocking and without releasing the interpreter's lock. `Run.receive` keeps the output for its next call. What remains is
the window of any Python call: a signal in the few instructions between the return and the assignment of its result.

**Test.** `test_interrupt_loses_no_output` and its variant for `Run` in `python/tests/test_client_outcomes.py`.
