# Explicit votes for one neighbor shifted the votes for another

**Found by** a model tester of the area `steps`.

**Symptom.** A cell sent one neighbor an ordinary first vote, and another votes for steps 0 to 2. Its ordinary vote in step 0
was numbered 3, which suspended the recipient.

**Cause.** The lead was the highest pair count among all of the turn's recipients.

**Fix.** Recipients that got only explicit steps count toward the lead only if all recipients of the type did.

**Cost.** None beyond `joiner-vote-shift.md`.

**Test.** `explicit_votes_for_one_neighbor_do_not_shift_the_votes_for_another` in `crates/seqmail/tests/vote_numbering.rs`.
