# A busy actor hid a cycle of waits

- **Found by** a model that tested pacing.
- **Symptom.** An evaluator's vote for step n needed a source's message of step n + 600. With unrelated load on the evaluator, the source stopped
  at step 320 for as long as that load lasted.
- **Cause.** A probe ended at an actor that had work, or a message in flight to it, as if that would produce the awaited vote.
- **Fix.** Once a step has waited 10 s, such an end grows the last full queue, as an idle actor did. A suspended actor, or one whose turn
  has run for 5 s, does not. The 10 s no longer follow `timeouts.idle_pair`, whose short values would take ordinary waits for cycles.
- **Cost.** Input also queues up, to the lower bound in `docs/flow-control.md`, behind a voter that is merely over 10 s late.
- **Tests.** `path_through_a_busy_relay_finishes` in `crates/seqmail/tests/progress.rs`.
