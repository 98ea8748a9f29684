# The dry run suspended a handler that only needed room

- **Found by** a model that tested pacing.
- **Symptom.** A handler drained a 90 MB queue until a refusal, which it caught, and then emitted to a full client. It was suspended.
- **Cause.** The dry run lifted every refusal, so the loop used up the turn's 64 MiB, which no real attempt would.
- **Fix.** It lifts only the refusals after which an attempt has failed. So it sees what the retry will see.
- **Cost.** A turn with separate unwrapped sends to n backlogged recipients has n dry runs. A multicast has one.
- **Test.** `dry_run_keeps_the_refusals_that_the_handler_catches` in `seqmail/tests/refusal_retries.rs`.
