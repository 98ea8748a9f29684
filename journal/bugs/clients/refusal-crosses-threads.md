# One thread's small message was refused with another thread's `TooLarge`

**Found by** a model that tested the clients and hooks.

**Symptom.** A caller that follows the manual dropped a valid message.

**Cause.** Beside the table of unseen refusals for each thread, the core had one for each recipient.

**Fix.** The core's entry now lasts only until the driver has moved it to the thread's table. The input hook relied on the shared entry, because several threads send its one sequence, so its client counts all threads as one. A thread's own later sends still repeat the first error, as documented.

**Test.** `refusal_does_not_reach_another_thread` in `crates/seqmail/tests/client_isolation.rs`.
