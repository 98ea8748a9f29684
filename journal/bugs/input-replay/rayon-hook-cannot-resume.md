# A closed-loop hook with rayon's `par_iter` stalled in the next driver

**Found by** a model that tested the clients and hooks.

**Symptom.** 9 of 12 resumed launches had a failed driver.

**Cause.** A new request waits until all accepted input is repeated. Rayon splits its ranges at random, so a task with accepted input can be queued behind the waiting ones.

**Fix.** If a rayon thread has waited 2 s without progress of the replay, beyond twice the longest known interval between sends, new input no longer waits for other recipients. Some input must have been verified, and the hook's own thread must have none left.
The cost: such a hook's changed input is still an error, but it may be found after other recipients have had new input.
Yielding to rayon cannot work, since the task may follow the waiting one in one sequential range. Releasing for every thread was rejected: input that has grown before a join looks the same, and Python's pool keeps its order.

**Test.** `rayon_tasks_resume_in_another_order` in `crates/seqmail-cli/tests/launch/thread_pools.rs`.

**Tokio** had the same stall, and its threads now count like rayon's (`tokio_tasks_resume_in_another_order`). Any other pool must keep its order, since nothing tells it from grown input.
