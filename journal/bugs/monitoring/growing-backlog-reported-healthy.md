# A model far behind its clock turned `healthy`

**Found by** a tester of the area `health`, which was a model. An earlier fix had caused it.

**Symptom.** The verdict changed once the backlog grew more slowly, at a lag of 12 s.

**Cause.** Growth counted only in steps of an eighth, each within three times the previous interval.

**Fix.** Any new maximum counts, within six times that interval. That was a partial fix: at the recipient, a constant backlog looks like
votes that were sent ahead up to a limit. So a node with a backlog now asks all nodes which types vote from a timer without waiting for
room, and their votes count at any trend. The trend still decides for other voters, such as relays of a client's input and step actors
(the expected failure `second_layer_far_behind_its_clock_is_behind_at_any_trend_of_its_backlog`).

**Test.** `backlog_grows_until_it_is_constant`, and `model_far_behind_its_clock_is_behind_at_any_trend_of_its_backlog`.
