# Ordinary messages counted as votes if both of their ends gained step handlers

**Found by** a model tester of the area `voting`.

**Symptom.** A sensor had sent a readout 5 messages. After both types gained step handlers, its first vote was for step 5, and the
readout was suspended.

**Cause.** Only the new code said which pairs carry votes. [The earlier fix](gained-step-handler-shifts-votes.md) left out only the
sender's own type.

**Fix.** A sender records whether its sends to a type are votes. When new code makes them votes, the counts of its pairs become their bases.

**Cost.** One byte in each stored source of sends.

**Test.** `messages_to_another_type_that_gains_steps_are_not_counted_as_votes` in `crates/seqmail/tests/step_adoption.rs`.

A step actor that gains a voter group has [its own fix](gained-voter-group-shifts-votes.md).
