# A second round of jobs was taken for an endless chain

**Found by** a model that tested pauses.

**Symptom.** A message of a pause started two rounds of 40 jobs. The second drained steadily, and the launch failed after `launch.client_timeout`.

**Cause.** Only a new minimum of the queued count was progress, and the first round had set it near zero.

**Fix.** A count that more than doubles starts a round with its own minimum. The time without progress before that round still counts, so endless rounds time out. So does a finite producer that keeps a queue at its bound for the whole timeout, which no cut can tell from a chain.

**Test.** `each_round_of_jobs_counts_only_while_it_does_not_drain` in `crates/seqmail/src/client/steps/pause_wait.rs`.
