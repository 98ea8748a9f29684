# A retry sent to every held recipient

- **Found by** a model that tested backpressure.
- **Symptom.** Each wait for a slow worker added an output for an absent monitor, so the outbox grew without bound.
- **Cause.** The retry waited for one recipient, and was then exempt from the backlogs of all.
- **Fix.** It is exempt only from the outbox's room. The recipient needs no exemption, because a turn sees one snapshot of the backlogs.
- **Cost.** A turn that needs several backlogged recipients waits for them one after another.
- **Test.** `retry_neither_waits_for_nor_sends_to_a_recipient_whose_refusal_was_caught` in `seqmail/tests/refusal_retries.rs`.
