# Ordinary messages of format version 2 counted as votes if both of their ends gained step handlers

**Found by** a model tester of the area `relays`. **Fixed for checkpoints, and open for journals.**

**Symptom.** Under release `606d2c2`, a sensor sent a cell 5 votes and a readout 5 ordinary messages. After both sensor and readout gained
step handlers, the sensor's first vote for the readout was for step 5, and the launch failed. That release continues the run, because
it leaves such actors without step numbers, which lets them take votes of the wrong step.

**Cause.** [The fix for version 3](two-gained-handlers-shift-votes.md) needs the sender's record of which sends were votes. In
earlier versions the sensor's two pairs are equal. Only the recipients differ, and they can be in other shards.

**Fix.** A restore sees both ends (`checkpoint/base_counts.rs`). A step takes or discards one vote of a pair, so a recipient that has
handled more messages of a pair than it has run steps has handled ordinary ones. Their count becomes the base in the sender's record.
The same mistake had two other forms, which this fixes too:

- A step actor of version 2 had sent the ordinary messages before its first step.
- A sensor that gained steps had handled messages of its new voter group. It subtracted their count from its votes for the cell.

A recipient that may be [a paused step actor of version 1](paused-old-actor-restarts-steps.md) gives no base.

**Cost.** No format change and no further pass over the file. The restoring process holds one map entry for each pair between step actors
that has a base.

**Why journals stay open.** Take a sensor with 5 messages to readout 0, and a readout 1 that does not exist yet. If readouts took votes
before, the sensor has a lead of 5 for their type. If they did not, it has none, and its first step votes for step 0 of readout 1. The
records of the sensor and of readout 1 are equal in both histories, so no rule at either end of that pair serves both. A fix needs a
query to other shards before the first turn of a primary, which is a new phase in the start of a cluster. It was not attempted.

**Rejected.**

- Counting no earlier message as a vote shifts the votes for the cell, which is the more common upgrade.
- Sending counted votes to such types lets each recipient subtract its base. It fails a correct program that later ignores the sensor for
  a step, or gives it a new recipient.

**Workaround for journals.** Restore a checkpoint, or pass the step of each vote for that recipient.

**Tests.** Those with `version_2` in their names in `crates/seqmail/tests/step_adoption.rs`. On journals, readout 0 continues without
step numbers, and the test of readout 1 is an expected failure. Also `paused_layer_of_version_1_votes_for_the_next_step_of_its_recipient` in `crates/seqmail/tests/vote_numbering.rs`.
