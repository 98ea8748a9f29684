# The deadlock check failed a launch whose input waited for a long turn

- **Found by** a tester of the area `resume`, which was a model.
- **Symptom.** An unrelated actor waited for the hooks' client meanwhile, and the launch ended with status 1.
- **Cause.** The check did not ask whether anything could still make room.
- **Fix.** It does not apply while a turn runs.
- **Test.** `test_send_that_waits_for_a_long_turn_is_no_deadlock`.
