# A new driver skipped a pool task's open wait

- **Found by** a tester of the area `resume`, which was a model.
- **Symptom.** Stimuli for frames 110 to 180 arrived at frame 105, with status 0.
- **Cause.** A wait counted as ended if one had ended after its thread's previous message. In a pool, that message is another task's.
- **Fix.** The default is reversed: a wait that the log does not identify is polled, which is right whether it had ended or not. It is skipped at once only if
  its thread's own recipients have more accepted input. Otherwise the oldest such wait is skipped once the replay has stalled,
  and a new message after that guess fails the launch while nothing new has been sent. Keeping the condition and evaluating it at the next new message was
  rejected: Rust's closure borrows from its caller, and Python's would see later loop variables. A first version never skipped more waits than the log has
  ends, and hung once an open wait had ended during the replay.
- **Cost.** A condition that no longer holds can stall a resumption for `launch.client_timeout`, once for each function.
- **Test.** `test_wait_of_a_new_pool_task_is_not_skipped`.
