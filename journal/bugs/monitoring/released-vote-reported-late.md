# A vote that had just left a hold was reported as late

**Found by** a simulator scenario, after an unrelated change had shifted its timing.

**Symptom.** A model whose source ran ahead of its step rate was `behind` for an instant, with an outbox delay of 3.2 s.

**Cause.** An early vote is no delay while it is held. Between its release and its acknowledgement, its whole age counted.

**Fix.** Such a vote is only as late as its lane's last acknowledgement is old.

**Cost.** None known.

**Test.** `paced_source_that_outruns_a_step_rate_is_not_late`.
