# A hung turn stopped the other actors of its batch

- **Found by** the simulator (about 3 seeds in 10,000), and on real processes by a model that tested the data path.
- **Symptom.** One of 2,400 ticking actors with `MAX_BATCH_TURNS = 64` slept for an hour, and 63 others never ticked again.
- **Cause.** A batch's actors were all running until its last call returned. The simulator's handler hid most cases by failing
  any shared call with a slow actor, and the documents had been weakened to match. In seeds 41000205, 41001873, 42000474 (`--steps`) and
  43001574 (`--checkpoints`) at `606d2c2`, and 12003770 at `4a992c0`, the recipient of the unhandled message was in a hung batch of two.
- **Fix.** `shard/slow_batches.rs` abandons a batch after `timeouts.batch_call`, and runs its actors alone. Their batches then halve after
  a slow call and double after a quick one. The simulator's clause is gone.
- **Rejected.** Halving after the timeout blocks six threads and takes six timeouts. Measuring from the start of the turns
  would count the wait for a thread, and so end batching on an overloaded node.
- **Cost.** A hung actor blocks two threads. An abandoned call can overlap a later turn of the same actor, on another copy of it. A call
  that needs over 1 s for any number of turns needs a larger `timeouts.batch_call` to stay batched.
- **Tests.** `seqmail/tests/slow_batches.rs`, and the isolation check of every seed with batch handlers.
