# Step actors of format version 1 took stale votes

**Found by** a model tester of the area `leads`.

**Symptom.** Cells that release `1e97fc6` had only created took votes of another step in later releases, and `skip_to_step`
suspended them.

**Cause.** Every step actor of version 1 stayed without step numbers for good.

**Fix.** One whose pairs' counts all agree continues at that step, and its queued votes are numbered by their rank.

If the counts differ, the actor was rewired under version 1. It keeps that version's rule until it calls `skip_to_step`, so an unchanged
program gets the results of release `1e97fc6`, and its node logs a warning. No better rule exists:

| Option | Why it fails |
|-|-|
| Recover the step from the counts | Counts of 2 and 1 result from two steps with both voters in one, and from three steps with one voter each. |
| Fail a step that names a voter which the previous step left out | It stops every run whose edges are added at both ends. |
| Fail it only if that voter has voted meanwhile, with step numbers relative to the upgrade | The manual of `1e97fc6` says that such votes "wait until it is" named. A model that alternates between two layers relies on that, and makes the same calls as one that means to ignore those votes. |

An actor's record in version 1 has its state, timers, current voters and message counts, and no count of turns or earlier voters. These
histories therefore give equal records, with the voters `{1, 2}` and the counts 2 and 1:

| Voters of its steps | Next step | A later vote for step 2 must be |
|-|-|-|
| `{1}`, `{1, 2}` | 2 | Taken |
| `{1}`, `{1}`, `{2}` | 3 | Discarded or reported |

The voters can be sensors, whose records have only the same counts. Only the program knows the step, and `skip_to_step` passes it.
`rewired_actor_of_version_1_has_step_numbers` is the expected failure.

**Cost.** None beyond `upgraded-class-unnumbered.md`.

**Test.** The tests with `version_1` in their names in `crates/seqmail/tests/vote_numbering.rs`.
