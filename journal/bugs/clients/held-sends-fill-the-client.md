# Held sends to one hung actor took the client's whole queue

**Found by** a model that tested clients' histories.

**Symptom.** Another thread's sends to a healthy actor took 5 s each.

**Cause.** Held sends counted against the one limit of 8 MiB.

**Fix.** Sends to backlogged recipients have 8 MiB of their own. Sends that were queued before the first refusal move there too, so the other limit falls as that sum grows, and at 256 MiB everything blocks. A limit for each thread was rejected, since one thread may feed both recipients. The cost is that memory.

**Test.** `backlogged_recipients_leave_capacity_to_others_and_are_bounded_together` in the core's `client/tests/session.rs`.
