# A repeated vote was discarded if its recipient had rewired

**Found by** a model tester of the area `steps`.

**Symptom.** A voter sent two votes for step 2, in which the recipient changed another voter. The second vote vanished, and the
launch exited with 0.

**Cause.** A stale vote counted as repeated only if its step was not before the last change of the whole voter set.

**Fix.** At each change, the recipient stores for every voter the step after the last one that named it. A stale vote below that
step is an error, also after the voter's removal. Storing each pair's last step at every receipt would cost every step of every
model.

**Cost.** A few bytes in the record of a step that rewires, and one map entry for each actor that has been a voter.

**Test.** `repeated_vote_is_reported_after_any_change_of_the_voters_and_a_restore` in `crates/seqmail/tests/vote_numbering.rs`.
