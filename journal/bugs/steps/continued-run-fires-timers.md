# Timers fired before `on_continue`

**Found by** a model that tested run control.

**Symptom.** Four equal `--from` commands changed a sensor's gain at frames 31 to 33, from a checkpoint at frame 29.

**Cause.** The origin's last `run_to_step` runs again. It replaced the freeze with a limit without held timers, and ended the launch's hold before it had looked at the run.

**Fix.** A repeated wait keeps the hold until a cut shows an actor below the limit. That also covers a `pause_steps` at the start of `on_continue`. See [the design](../../design/pauses.md).

**Test.** `test_no_timer_fires_before_the_messages_of_on_continue` in `python/tests/test_pauses.py`.
