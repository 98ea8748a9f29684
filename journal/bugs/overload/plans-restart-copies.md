# Plans kept shards from getting their copies

- **Found by** seed 10752 of the simulator at `b84983d7`, with slow links everywhere and a short `overload` timeout.
- **Symptom.** The relief changed between two nodes every 2 s for 90 s, and a shard never became redundant.
- **Cause.** Each plan's copies filled the link of the node that had returned. Every backoff was a multiple of that timeout, and shorter than a copy.
- **Fix.** From the second plan whose copies have not ended, the next waits for them, for 1 s and twice as long each time, up to 32 s.
- **Cost.** While a copy cannot end at all, a slow machine may be relieved 32 s later.
- **Test.** `plans_become_rarer_while_the_copies_of_earlier_ones_have_not_ended`.
