# Short turns of a timer kept a deadlocked launch running

- **Found by** a tester of the area `notebooks`, which was a model.
- **Symptom.** Beside an unrelated timer with turns of 50 ms, a `run.send` that waited for the hooks' client never failed.
- **Cause.** A running turn of any age [excused the wait](bug-ended-turn-counts-as-deadlock.md) for a third of `launch.client_timeout`.
- **Fix.** Turns excuse it only if, within that time, one has lasted 1 s, a message was handled, or a step actor lacked a vote or voters.
- **Rejected.** Testing only the turn's age. That would fail a healthy launch whose input waits for a long queue of short turns, or for a
  voter that computes in short timer turns.
- **Open.** Unrelated turns still hide a deadlock under those conditions, and it then only gets its warning. A status does not say for which actor the input waits.
- **Tests.** `test_short_turns_of_a_timer_hide_no_deadlock`, the tests of `crates/seqmail-cli/src/launch/stalls.rs`, and the expected failure
  `test_unrelated_messages_hide_no_deadlock`.
