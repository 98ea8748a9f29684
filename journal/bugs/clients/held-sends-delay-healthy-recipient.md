# A client's send waited one commit for each backlogged recipient

- **Found by** a model that tested clients.
- **Symptom.** With held sends for 1,000 suspended actors, a send to a healthy one took 2 s instead of 2 ms.
- **Cause.** A batch ends at its first refusal, and new sends were queued behind all retries.
- **Fix.** After each refusal, the sends to recipients without a retry move to the front.
- **Cost.** One more pass over the queue for each refusal. A recipient's first refusal still costs the sends behind it one commit.
- **Test.** `new_send_waits_for_one_refusal_however_many_recipients_are_retried` in `client/tests/session.rs`.
