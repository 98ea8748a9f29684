# A joiner's votes were taken one step early

**Found by** a model tester of the area `steps`.

**Symptom.** An actor called `skip_to_step(5)`, voted with `step=5`, and then voted without a step. A recipient that rewired in
every step got its votes for steps 5, 7, 8 and so on, with status 0.

**Cause.** A vote with an explicit step did not count toward the lead, so the first step took the actor for a layer. The
resulting repeated vote was discarded (`repeated-vote-discarded.md`).

**Fix.** An actor stores its votes before the first step for each recipient, explicit or not, and the first step derives the
leads from them. Each of those votes carries its exact step, so a joiner can also have a lead above 1.

**Cost.** Format version 3 has a vote history for each actor that sends or steps. The table of initial votes is freed by the
first step.

**Test.** `explicit_first_vote_of_a_joiner_sets_its_lead` and the two tests after it in
`crates/seqmail/tests/vote_numbering.rs`.
