# A caught refusal hid a handler's own error

- **Found by** a model that tested backpressure.
- **Symptom.** A handler caught the refusal of an absent monitor, and then divided by zero. It waited for room forever, and no tool showed the error.
- **Cause.** Any refusal in a failed turn counted as its cause. A caught `RecipientBacklogged` also outranked a later `OutboxFull` as the blocker.
- **Fix.** Before a turn waits, it runs without refusals and is rolled back. If that fails three times, the actor is suspended. The blocker
  is the last refused recipient, and a lasting wait logs its error. The exception's type would have served only Python: a panic has none.
- **Cost.** A fourth rolled-back attempt before each wait. An error that happens only after a refusal, as in an `except` clause, still waits.
- **Test.** `panic_after_a_caught_refusal_suspends_the_actor` in `seqmail/tests/refusal_retries.rs`.
