# Memory in a steady run

The goal: in 20 minutes, no node grows after a 5-minute warm-up by more than would add 10% in six hours. **It is not shown.**

`cargo bench -p seqmail-cli --bench steady_memory` runs 3,000 step actors at 5 steps a second on three processes. They replace 3,000
edges a second with new ones, reset a timer in each step, emit outputs and get ordinary messages from random senders.
These runs shared their cores with other tests, at a load average of up to 130 on 32 cores. Each passed its audit, and each failed the goal.

| Run | Minutes | Resident MiB in minute 6 | At the end | Extrapolated to six hours |
|-|-|-|-|-|
| Before `../bugs/runtime/spare-blocks-keep-backlog.md` | 20 | 94, 91, 92 | 96, 89, 92 | 58%, -4%, -1% |
| Before it, with a heap profiler | 33 | 111, 95, 108 | 117, 113, 116 | -29%, 279%, 17% |
| After it | 20 | 100, 98, 96 | 100, 100, 96 | 85%, 97%, 0% |
| After it | 33 | 99, 95, 100 | 99, 97, 101 | 21%, -20%, -4% |
| After it; within 4 MiB from minute 22 | 60 | 93, 91, 111 | 102, 98, 115 | 26%, 18%, 0% |
| After it, with `MIMALLOC_ALLOW_THP=1` | 20 | 92, 91, 92 | 88, 89, 93 | -44%, -43%, 76% |

The goal allows 0.4 MiB in 15 minutes, and resident memory moves up and down by 2 to 4 MiB between minutes, also without huge pages.

A temporary sampling allocator attributed the live heap to allocation sites. These are KiB, as the mean of three nodes over three minutes:

| Site | Minute 6 | 15 | 24 | 33 | Bound |
|-|-|-|-|-|-|
| All | 34,088 | 34,295 | 34,589 | 34,893 | |
| `VoteHistory`, mostly `voter_ends` | 5,022 | 5,138 | 5,303 | 5,471 | Each sweep leaves an actor's pairs and 16 more entries. |

- The journal's index of batches doubles up to 1 MiB while the journal fills. That fits the steps that an earlier run saw on all nodes at once.
- Queues of the outbox and the mailboxes keep the capacity of the longest stall. That was about 0.2 MiB.
- The rise of `VoteHistory` is not explained. The guess is the occupancy of its B-trees, since the workload's keys wrap around once in 50 minutes.
  A model of those maps with a constant number of entries varied by 8% and was flat after 48 minutes, but it did not show this rise.

A run of several hours on idle cores would decide it.
