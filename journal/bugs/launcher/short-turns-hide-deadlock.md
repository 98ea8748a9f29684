# Short turns of a timer keep a deadlocked launch running (open)

- **Found by** a tester of the area `notebooks`, which was a model.
- **Symptom.** Beside an unrelated timer with turns of 50 ms, a `run.send` that waits for the hooks' client only gets a warning.
- **Cause.** A running turn of any age [excuses the wait](ended-turn-counts-as-deadlock.md) for a third of `launch.client_timeout`.
  A status does not say for which actor the input waits.
- **Failed attempt.** Commit `0761501` let short turns excuse it only while messages were handled or a step waited. A model that tested the
  area `settings` then had a healthy launch fail: its input waited behind a finite queue of timer turns of 0.3 s. That is worse, so it was undone.
- **Tests.** The expected failures `test_short_turns_of_a_timer_hide_no_deadlock` and `test_unrelated_messages_hide_no_deadlock`.
