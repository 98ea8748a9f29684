# A paused step actor of format version 1 restarted at step 0

**Found by** a model tester of the area `adoption`. A regression from `606d2c2`.

**Symptom.** Under release `1e97fc6`, cells paused after 3 steps with `set_voters({})`. On those journals, a layer then discarded their
votes for steps 3 to 5 without an error. After a restore, a paused cell beside one with voters was suspended.

**Cause.** Versions 1 and 2 store a paused step actor of version 1 like an actor whose type gains a step handler: no voters, no step
numbers, and handled messages of a voter group. Both started at step 0, while their neighbors with voters continued at their counts.

**Fix.** Such an actor stays without step numbers, as in `606d2c2`, which agrees with any step of its neighbors. Two rules keep step 0
for types that gain a handler:

- Under version 3, an actor that only receives also gets a vote history, so its record is never ambiguous.
- A restore takes the actor for an ordinary one if the file has version 2 or later, no actor of its type has step numbers, and no step
  actor of version 1 has voters.

| 360 generated graphs of `1e97fc6` that continue correctly | `606d2c2` | Before | After |
|-|-|-|-|
| On journals | 360 | 172 | 360 |
| From a checkpoint | 360 | 224 | 360 |

**Failed attempt.** `77fa7b6` kept step 0, and had a restore shift the bases of the paused actor's pairs. That did not cover journals or
voters with numbered votes, and it gave 9 of the graphs a wrong lead.

**Rejected.** Continuing at the pairs' count if the counts agree. An actor that had handled two ordinary messages would start at step 2,
and its votes would suspend a neighbor that had handled none.

**Cost.** A vote history, in memory and once in the journal, for each actor that handles messages of actors and sends none. In the
remaining ambiguous data, an actor that gains a step handler has no step numbers until it calls `skip_to_step`, as in `606d2c2`.
`recipient_in_journals_of_version_2_that_gains_steps_has_step_numbers` is the expected failure.

**Limit, by the code.** If `606d2c2` has written a checkpoint in which every step actor of version 1 is paused, they restart at step 0
together. All 80 such graphs continue correctly, but one that is not in lockstep may not. Its journals do not have this limit.

**Tests.** `votes_of_paused_actors_in_journals_of_version_1_are_not_discarded`,
`paused_actor_in_a_checkpoint_of_version_1_takes_the_votes_of_one_with_voters` and
`receiver_in_journals_whose_type_gains_steps_starts_at_step_0` in `crates/seqmail/tests/vote_numbering.rs`.
