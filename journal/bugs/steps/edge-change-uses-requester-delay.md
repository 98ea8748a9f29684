# An edge changed by its requester's vote delay

**Found by** a model tester of the area `leads`.

**Symptom.** A member that never votes connected two with a vote delay of 3. The recipient was suspended, because the first vote was for two steps later.

**Cause.** The root scheduled the voter's notice by the requester's delay, which defaults to 1.

**Fix.** Each result lists the delays that the root knows, and a contributor reports its own if that is missing. The root sends a voter one notice for each, and
the voter applies its own. A voter that no notice fits fails with an error that names its delay.

| Option | Outcome |
|-|-|
| Refuse a requester without a delay | It breaks models in which no member sets one |
| An argument of `start_reduction` | Its default would be as wrong |
| The root keeps each member's delay | 300,000 entries in a state that is saved whole |
| The voter stores early notices | It also covers members that never contribute, but needs a queue in every actor's durable image |

**Cost.** One more notice for each further delay.

`unreported-vote-delay-suspends-voter.md` covers the voters that cannot report their delay.

**Test.** `test_change_uses_the_vote_delay_of_its_voter` in `python/tests/test_rewiring_limits.py`.
