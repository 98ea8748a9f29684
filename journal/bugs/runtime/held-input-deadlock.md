# Held messages took all of their shard's outbox

- **Found by** the simulator's scenarios as a refusal, and as a deadlock by a model that tested steps.
- **Symptom.** With limits of 20,000 bytes, a launch with three relays stopped for good. Their input was held in the input client's
  shard, where a step actor then had no room.
- **Cause.** Messages held for ordinary actors were exempt from `shard_outbox_bytes` only up to that limit.
- **Fix.** All held messages are exempt. Beyond the limit they shrink the reserve with the square of their size, but never to nothing.
- **Failed attempt.** That alone ran the launch at 3 steps a second instead of 20: after each release, the outbox stayed full for one
  tick until the relay had returned its input, and for another until that was counted. Both now follow at once. A message that a held
  actor kept also counted as the oldest of its shard's lanes, which delayed the parking of other actors' votes by 500 ms.
- **Rejected.** Keeping the reserve for paced turns alone ends the deadlock, but still lets hung actors refuse their neighbors' sends.
- **Cost.** An outbox has no fixed bound. Each further held recipient can add what is left of the reserve and one turn's sends, and the
  simulator's bound has gained a term for that.
- **Test.** `held_messages_beyond_the_outbox_limit_refuse_no_other_send` in `seqmail/tests/progress.rs`.
