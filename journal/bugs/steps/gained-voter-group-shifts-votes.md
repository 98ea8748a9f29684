# Ordinary messages counted as votes if a step actor gained a voter group

**Found by** a model tester of the area `relays`.

**Symptom.** A teacher had sent a cell at step 0 20 ordinary messages. After an upgrade made its type a voter group, its first counted
vote was for step 20, and the launch failed.

**Cause.** Only the sender moved the base of the pair. The recipient does not record its earlier voter groups.

**Fix.** It needs no such record. At step 0 no vote is stale, so an actor that has not exceeded `timeouts.unused_votes` has handled only
ordinary messages. A starting primary makes their counts the bases of the pairs that now carry votes. At a later step, a new voter's
first counted vote would be stale, so it must pass its steps in any case.

**Cost.** A starting primary reads the inbound pairs of each actor at step 0.

**Test.** `messages_from_a_new_voter_group_are_not_counted_as_votes` in `crates/seqmail/tests/step_adoption.rs`.
