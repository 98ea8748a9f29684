# Ordinary messages counted as votes if both of their ends gained step handlers

**Found by** a model tester of the area `voting`.

**Symptom.** A sensor had sent a readout 5 messages. After both types gained step handlers, its first vote was for step 5, and the
readout was suspended.

**Cause.** Only the new code said which pairs carry votes. [The earlier fix](bug-gained-step-handler-shifts-votes.md) left out only the
sender's own type.

**Fix.** A sender records whether its sends to a type are votes. When new code makes them votes, the counts of its pairs become their bases.

**Cost.** One byte in each stored source of sends.

**Test.** `messages_to_another_type_that_gains_steps_are_not_counted_as_votes` in `crates/seqmail/tests/step_adoption.rs`.

**Not fixed.** An existing step actor that gains a voter group counts the ordinary messages of such a sender's live pair as votes, since it
does not record its earlier voter groups. It is suspended, unless the votes have explicit steps.
`messages_from_a_new_voter_group_are_not_counted_as_votes` is an expected failure.
