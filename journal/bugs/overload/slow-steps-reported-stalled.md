# Slow, regular steps were reported as `stalled`

- **Found by** a model that tested the fix in `parking-sustains-slow-steps.md`, which caused it.
- **Symptom.** With steps of 15 s that each sent an ordinary message before their votes, `status` called that message undelivered, although it had been handled.
- **Cause.** A section is acknowledged once all its deliveries are handled or parked, and votes now stay unparked until their step. The `outbox` delay omitted a lane only if its first delivery was step input.
- **Fix.** It omits a fully sent lane if any unacknowledged delivery is step input.
- **Cost.** If such a lane does stall, only its recipient's shard or the missing vote shows it. A status query scans the queue of each lane that is over 3 s old.
- **Test.** `message_that_was_sent_with_a_vote_is_no_delay`.
