# A correct model with two rates failed its finish

**Found by** a model tester of the area `types`. The fix in `fast-layer-surplus-unnoticed.md` caused it.

**Symptom.** A slow actor voted for ten steps of a fast one in each of its own. After the fast actor's last frame, ten votes were queued, and the launch failed.

**Cause.** The rule took several votes in each step for a rate above the input's. Here they only restore that rate.

**Fix.** A voter that has run fewer steps than the input that it waits for is exempt, unless its recipient has run twice as many. Any other may also leave a part of
its last step's votes if the recipient's input has ended, and all of them in a model without input.

Always allowing one step's votes was rejected: it hides the last frame of a slow sensor, and still fails a loop whose slow actor is two steps ahead.

**Cost.** The finish does not report an exempt voter's votes beyond the input.

**Test.** `slower_voter_may_leave_votes_unless_they_hold_a_step_of_its_own_input` in `crates/seqmail-core/src/checkpoint/vote_graph/tests.rs`.
