# A delayed connection delivered a message twice

- **Found by** the simulator, in seed 188 with `--checkpoints`, after an unrelated change had shifted its timing. It has not been shown on real processes.
- **Symptom.** An actor handled a message again 0.6 s later, with only packet loss and resets.
- **Cause.** A sender resent the message on a connection whose handshake was delayed, abandoned it, and delivered the message and its pair's close on
  a later one. The first handshake then arrived and replaced the link. The pair was forgotten, so its first message opened it again. A close fenced
  only earlier primaries. With default settings the delay must exceed `idle_pair`, 5 s, and the handshake must not have expired.
- **Fix.** A primary remembers the highest lane id of each process, and ignores a lower one with its data.
- **Wrong guesses.** That the new shared records of checkpoints were the cause, and that the sender's shard had moved.
- **Rejected.** Refusing a connection that was accepted before the link's last frame, which would also refuse ordinary simultaneous dials.
- **Cost.** A table entry for each process that has sent to a primary.
- **Tests.** That seed, and `lane_is_overtaken_only_by_a_later_one_of_the_same_process` in `crates/seqmail-core/src/shard/inbox.rs`.
