# Early votes were sorted again every few steps

**Found by** CI: `bytes_for_each_entry_do_not_grow_with_the_collection` failed in 2 of about 170 runs, because 10,000 votes that were sent ahead allocated 14 times the usual bytes.

**Wrong guess.** The host's load was blamed, and the test was moved to a quiet stage. It failed there too.

**Cause.** A model repeated that workload with an allocator that samples call stacks. Every outlier allocated in `VoteSearch::find_oldest_votes`. One voter's votes had been parked, and the other's had arrived later.
A sort keeps the parked votes first, so the second voter's oldest vote stayed in the middle of the mailbox. Each search for it counted toward the next sort, which changed nothing.

**Fix.** A search counts toward a sort only if it has found a vote that a sort would bring forward.

**What remains.** Until the later votes are parked too, after `park_delay` at most, a step reads and shifts the shorter of the two parts.

**Test.** `votes_right_behind_the_parked_ones_cause_no_sort`.
