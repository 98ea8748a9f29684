# Concurrent drains all passed the check that enough machines remain

**Found by** a tester of the area `operator`, which was a model.

**Symptom.** Four simultaneous `drain` commands marked all four machines, and timed out.

**Cause.** Only the client counted the machines, in a table from before the other requests.

**Fix.** The request carries the required count, and the controller ignores it below that. The client then reports the usual refusal.

**Test.** `concurrent_drains_leave_enough_machines`.
