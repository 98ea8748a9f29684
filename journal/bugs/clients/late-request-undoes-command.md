# A late request undid a later command

**Found by** a tester of the area `operator`, which was a model, as a lead from the code.

**Symptom.** A `SetDraining` request that a paused node forwards late drained a node again after `drain --cancel`. A late
cancellation could likewise give replicas to a node that `drain` had reported as ready to stop. A `continue` that had timed out
could end a stop that a later `checkpoint --stop` had confirmed.

**Cause.** `SetDraining` was unconditional. A command that found its result in the table already sent nothing, and so voided nothing.

**Fix.** Each member has a `drain_sequence`, and a request applies only with a higher number. `drain` and `drain --cancel` always
raise it, and so does a refusal. A stop of a stopped run raises the run state's generation. A `drain` that is cancelled while it waits
fails, and does not try again.

**Rejected.** A compare-and-swap on the table version needs no stored field, but a running drain changes that version so often
that its cancellation could starve.

**Cost.** One byte for each member in the table, and one table change for a command that changes nothing else.

**Test.** `delayed_drain_request_does_not_undo_its_cancellation` in the simulator, and `cancelled_drain_and_repeated_stop_change_the_table`.
