# Parking kept slow steps slow, and starved a large start

- **Found by** a model that tested the system's limits.
- **Symptom.** Once a step took over 2 s, a node sealed hundreds of records for each step in place of 8. 120,000 Python actors on three nodes ran five to six
  times slower than without parking. Of 2.1 million, 4,400 started in a second, against 54,000.
- **Cause.** Votes were parked by age, and an actor with one parked vote parked its next ones after 500 ms. So each tick sealed a record for each shard. A step actor also
  counted as slow while it only waited for a thread, and each tick searched all actors. Cleanup got a record of its own after 500 ms.
- **Fix.** The votes of an actor's next few steps are parked only for a blocked sender, or once its steps have stopped: it has waited for four of its longest recent steps, and for
  `park_delay`, or 16 times that while its shard still receives. Without congestion, a shard parks votes at most once in each `park_delay`. A queued step actor is not slow.
  Searches are a microsecond for each actor apart. Cleanup waits for the step whose votes are arriving. This replaces the special case for a vote delay.
- **Cost.** Beside other traffic, the votes for a stopped actor stay in their senders' outboxes for up to 32 s in place of 2, within the lane's window. So the `outbox` delay
  omits step input that has been sent. Its recipient reports it.
- **Tests.** `steps_that_outlast_the_park_delay_park_no_vote` and `overloaded_machines_do_no_more_work_for_a_step`.
