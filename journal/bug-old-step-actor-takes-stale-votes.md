# Step actors of format version 1 took stale votes

**Found by** a model tester of the area `leads`.

**Symptom.** Cells that release `1e97fc6` had only created took votes of another step in later releases, and `skip_to_step`
suspended them.

**Cause.** Every step actor of version 1 stayed without step numbers for good.

**Fix.** One whose pairs' counts all agree continues at that step, and its queued votes are numbered by their rank.

If the counts differ, the actor was rewired under version 1, and nothing stored says which step a vote was meant for. Suspending
it would stop correct runs in which both ends of each edge agreed. It keeps the rule of version 1 until it calls `skip_to_step`.

**Cost.** None beyond `bug-upgraded-class-unnumbered.md`.

**Test.** The three tests with `version_1` in their names in `crates/seqmail/tests/vote_numbering.rs`.
