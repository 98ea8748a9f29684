# A sender that gained steps forgot its votes of an earlier release after an ordinary message

**Found by** a model tester of the area `kinds`. A regression from `606d2c2`.

**Symptom.** Under an earlier release, a sensor sent a cell 3 votes. The run moved to this release with unchanged code, and the sensor sent
an ordinary message, but no vote. After a second restore gave it a step handler, its votes restarted at step 0. With data of `1e97fc6` the
cell discarded three votes, and with data of `606d2c2` it was suspended.

**Cause.** `derive_steps` took a vote history without a vote as proof that the actor had never voted. Any send creates that history, and
it covers only the turns under format version 3.

**Fix.** Such an actor's pairs count as votes after their bases, like those of an actor without a history. A group that the history
shows as a recipient of ordinary messages is left out. The tester suggested counting all groups. That would count the messages that
were sent after a reverted upgrade, which have no base.

**Cost.** No format change. If the second upgrade starts on journals, such a sender's ordinary messages of version 1 or 2 to a type that
it has not sent to since now count as votes. That is [the open issue](released-data-shifts-votes.md) of any other sender of
those versions. A restore gives these pairs their bases.

**Tests.** In `crates/seqmail/tests/step_adoption.rs`, the two whose names start with `votes_of_version_2_count_after_a_message`, and
`messages_after_a_reverted_upgrade_are_not_counted_as_votes`.
