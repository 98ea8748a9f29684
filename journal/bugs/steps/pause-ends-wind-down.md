# A pause or `continue` released the steps of a finishing run

**Found by** a model tester, as a lead from the code.

**Symptom.** While a launch was finishing, `continue`, or a `checkpoint --stop` that failed or died, let all steps and timers run until
the driver's next poll. `wind_down_run` promised to hold them.

**Cause.** The pause replaced the `Finishing` phase, and every end of a pause chose `Running`.

**Fix.** The run state keeps the step limit through a pause and a stop. `continue_run` returns to the interrupted phase, and only
`cancel_wind_down`, which the launcher's driver calls, drops the limit.

**Cost.** One byte in the table.

**Test.** `wind_down_outlasts_a_stop_and_a_continuation`, and `expired_pause_keeps_the_step_limit` in the simulator.
