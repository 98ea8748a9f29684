# Ordinary messages starved a ready step

- **Found by** a model that tested the data path.
- **Symptom.** A step actor with four queries circulating through it answered 975 of them in 20 s, and ran no step.
- **Cause.** A step, and a scan for stale votes, ran only when no ordinary message waited.
- **Fix.** Each waits only for the messages that were there when it became due, which may still change the voters.
- **Cost.** None measured.
- **Test.** `circulating_messages_do_not_starve_a_step` in `seqmail/tests/progress.rs`.
