# `run.record` stored nothing in a task that rayon had stolen

**Found by** a model that tested the clients and hooks.

**Symptom.** The first launch gave no warning, and no later driver could resume it.

**Cause.** A thread-local flag marks the function of a record. A rayon thread that waits in that function runs other tasks, which then looked nested.

**Fix.** On a rayon thread, a call with a key is stored also when it looks nested, under a key that may stay unused. Sends are allowed there. The cost: a send that really is inside a record on such a thread is found only by the next driver.

**Test.** `task_that_rayon_runs_within_a_record_has_its_own_record` in `crates/seqmail-cli/tests/launch/thread_pools.rs`.
