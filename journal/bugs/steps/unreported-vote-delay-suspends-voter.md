# A voter whose vote delay no contributor had was suspended

**Found by** a model tester of the area `types`, as a lead, for a joiner. The case of a voter that never contributes was a known issue.

**Symptom.** A valid `connect` failed with "does not allow for this actor's vote delay".

**Cause.** The root learns a delay from a contribution. A joiner's first one arrives the reduction's delay after the notice for its first edge is due.

**Fix.** For such a voter, the root repeats the notice in every step with a countdown, and the voter applies the one that equals its delay. That covers a joiner until
its first contribution, and all voters of a reduction that starts with a recipient that does not contribute.

| Option | Outcome |
|-|-|
| The voter stores an early notice | A queue in every actor's durable image |
| A countdown for every edge | Far more notices in models that request their changes early |
| The root stores each notice of the countdown | Up to 1,024 for each edge, in a state that is saved whole |
| The root stores only the next one | Chosen |

**Cost.** One notice, and a save of the root, for each step from such a request to its change, up to 1,024. Two appended variants of `NoticeKind`.
A reduction that an earlier release has started does not know its recipients that never contribute, and keeps the error for them.

**Test.** `test_joiner_has_edges_after_its_own_vote_delay` and `test_change_reaches_a_voter_that_does_not_contribute` in `python/tests/test_rewiring_limits.py`.
