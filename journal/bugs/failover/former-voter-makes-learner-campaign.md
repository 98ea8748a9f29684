# A former voter's polls made a learner win and resign without end

**Found by** the simulator, in seed 90000312 of `--checkpoints` at d4bd2b1, in a sweep that a model ran. Later commits do not replay it.

**Symptom.** After a machine was destroyed and declared lost, one controller member won an election and resigned every 0.4 s. The table never changed again.

**Cause.** The group was changing. It had two voters, of which one was destroyed and the table no longer listed the other, and two learners.
A node that had missed its own removal kept polling one learner, which had been a voter in its time. A learner campaigns when a shorter log polls it,
and resigns once it has passed on its entries. The poller was not a member, so it got no entries and polled again.

The declaration goes to the listed members at once, but to an unlisted voter only when the client's repeats reach that node. So the learner could win and
the surviving voter could not. Each election ended the voter's wait, so that `status` named no lost address for long, and the operator stopped declaring them.

**Fix.** Only the poll of a voter, in the applied membership or after a pending change, makes a learner campaign. No other node needs to win. The rules for votes and commits are unchanged.

**Rejected.** Accepting the poll of any member. A former voter can be a learner again, and the leader resigns without waiting for it to catch up.

**Wrong guess.** The rule for stalled disks has no part in this.

**Limit.** The repeats of a declaration visit one node every 1.6 s. In that seed, the unlisted voter won 5.5 s after the last declaration began. A larger cluster takes longer.

**Test.** `polls_of_a_former_voter_do_not_make_a_learner_campaign` in `crates/seqmail-core/src/consensus/tests/membership.rs`.
