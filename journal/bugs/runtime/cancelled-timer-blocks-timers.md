# A cancelled timer blocked its actor's other timers

- **Found by** a model that tested backpressure.
- **Symptom.** A timer had waited for room for 45 s and was cancelled. The actor's next timer fired 38 s late.
- **Cause.** The wait belonged to the actor, not to a timer, and expired at intervals that doubled without limit.
- **Fix.** The wait has the timer's id, and ends when a turn cancels or replaces that timer. The interval is at most eight sweeps, and any
  successful turn resets it.
- **Cost.** A turn that waits is tried again at least every 40 s.
- **Test.** `cancelled_timer_that_waited_for_room_blocks_no_other` in `seqmail/tests/refusal_retries.rs`.
