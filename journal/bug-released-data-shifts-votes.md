# Ordinary messages of format version 2 count as votes if both of their ends gain step handlers

**Found by** a model tester of the area `relays`. **Not fixed.**

**Symptom.** Under release `606d2c2`, a sensor sent a cell 5 votes and a readout 5 ordinary messages. After both sensor and readout gained
step handlers, the sensor's first vote for the readout was for step 5, and the launch failed. That release continues the run, because
it leaves such actors without step numbers, which lets them take votes of the wrong step.

**Cause.** [The fix for version 3](bug-two-gained-handlers-shift-votes.md) needs the sender's record of which sends were votes. In
earlier versions the sensor's two pairs are equal. Only the recipients differ, and they can be in other shards.

**Rejected fixes**, none of which was implemented:

- Counting no earlier message as a vote shifts the votes for the cell, which is the more common upgrade.
- Letting the recipients count the votes needs a stored mark on the sender for all its steps, which changes the format.
- A restore could copy each recipient's count to its sender. That takes another pass over the checkpoint, and misses an upgrade of journals.

**Workaround.** The sender passes the step of each vote for that recipient.

**Test.** `messages_of_version_2_to_a_type_that_gains_steps_are_not_counted_as_votes` in `crates/seqmail/tests/step_adoption.rs` is an
expected failure.
