> Partly superseded by [bugs/checkpoints/restore-copies-shared-votes](../bugs/checkpoints/restore-copies-shared-votes.md).

# Bursts, large multicasts and per-message collections

Figures are from four processes on one 32-core virtual machine at a load average of 25 to 60, with their journals in
memory. Each is one run. CPU time is the sum of the nodes', and memory is the peak of the largest.

## The output deadlock

60 actors emitted 120 MB at once. A client that acknowledged every 1,000 outputs received 175,598 of 600,000 and then
nothing. Past its parking quota, a recipient's messages are held at their senders until it has handled all that is parked.
That is right for an actor, which needs no further input to do so. A client may wait for a full batch first.

| Option | Verdict |
|-|-|
| End the hold at half of the quota | Not enough. Other actors can fill the shard's inbox, and then a client is held with one message parked. |
| Have the client library acknowledge by itself when it starves | Wrong: an acknowledgement says that the application has stored the output. |
| Never hold a connected client below its 4 MiB window | Chosen. All 600,000 arrive. A disconnected client gets no allowance, so absent readers cannot enlarge an inbox. |

A paused sender resumes at half of `client_backlog_bytes`, so that is the allowance if it is smaller.

The simulator missed this because its clients acknowledged a random prefix at random times, and everything at the end.
With bursts and batches, 22 of the first 300 seeds deadlocked.

## Large multicasts

A message above `part_bytes` filled its section, so each recipient got another section with another copy. Only the
first was charged to the window. Never splitting a multicast would allow sections of millions of deliveries, so one is
now split only after deliveries that cost as much as the message, and each section pays for its copy.

That was half of the fault. A step actor parks a vote while it waits for the others, and each parked a copy of its own.
The recipients of a message of 1 KiB or more now share one chunk. One chunk for a whole pass would be simpler, but a
single stuck actor would keep every other's messages, and a new primary relies on the order of the chunks.

| One message of 1.1 MB to | Before | After |
|-|-|-|
| 100,000 actors | 3,727 MiB, 52 s of CPU, 4 evictions | 102 MiB, 0.3 s |
| 1,000 waiting step actors | 945 MiB, 26 s (with the first fix) | 90 MiB, 1.1 s |
| 3,000 waiting step actors | 2,498 MiB, 58 s (with the first fix) | 105 MiB, 1.4 s |
| 100,000 waiting step actors | Not run | 156 MiB, 2.1 s |

A checkpoint file still has a copy of a parked message for each recipient, and so has the cluster that is restored from it.

## Per-message collections

Seconds of CPU, and MiB. An idle node has about 48 MiB.

| Collection | Smallest size | 1 times | 10 times | 100 times |
|-|-:|-|-|-|
| Recipients of a multicast, all new actors | 10,000 | 0.08, 56 | 0.25, 102 | 9.6, 534 |
| Sends in a turn, to 1,000 actors | 10,000 | 0.05, 48 | 0.07, 70 | 0.67, 186 |
| One mailbox | 10,000 | 0.00, 50 | 0.06, 68 | 0.38, 197 |
| Parked and held messages, for an actor in a 6 s turn | 40,000 | 0.46, 72 | 1.4, 146 | 9.0, 643 |
| Senders of 20 messages each to that actor | 1,000 | 0.45, 60 | 1.3, 122 | 6.4, 274 |
| Paused senders of an actor that takes 0.1 ms a message | 1,000 | 0.20, 45 | 2.2, 73 | 29, 199 |
| Outputs, each acknowledged | 40,000 | 0.30, 58 | 0.86, 138 | 7.6, 384 |
| A client's pipelined sends, to 1,000 actors (the client's CPU) | 10,000 | 0.06 | 0.13 | 1.3 |
| The same to the actor in a 6 s turn, with retries | 10,000 | 0.15 | 0.25 | 4.6 |
| A client's pending requests (the client's CPU) | 10,000 | 0.07 | 0.41 | 4.8 |

`crates/seqmail/tests/collections` checks eleven of them at 1, 10 and 100 times a usual size. It counts allocated, transmitted and written
bytes, and so misses a search that allocates nothing. Instruction counters would see that, but virtual machines rarely have them.

Four costs were quadratic:

| Cost | Evidence | Fix |
|-|-|-|
| Each receipt visited every paused sender | 100,000 senders took over 58 s of CPU, 44% of it in that loop | Visit only the senders of the handled messages |
| Each slow actor rewound its lanes on its own, one actor for each tick | Found by reading; a scenario counts the rewinds | One rewind for each pass, with all holds |
| Each restart of a reclaimed pair rewrote a chunk with every sender's messages | 100 senders moved 1.4 MB in the simulator, against 55 kB for their first messages | Rewrite once for a batch of deliveries, and end chunks at 64 KiB |
| Each close of a pair searched the whole mailbox | Found by reading, not measured | Closes that would search over 64 messages wait for the sweep, which searches once |

What remains:

- A step actor whose early votes outgrow its parking quota is still superlinear in its voters, because each rewind makes the
  sender read its whole lane. `actor_collections voters 250000` (a development build) took 39 s of CPU. Counting held bytes
  only near a full outbox, and testing only a rewind's new holds, made that 28 s. Keeping a lane's window when it reopens,
  so that a rewind covers more pairs, made it 18 to 19 s. 25,000 voters take 0.5 s.
- Early votes of a few voters are superlinear beyond about 10,000 steps. `early-votes 1000000` took 16 to 20 s of CPU, and at
  600,000, 73% was in `find_oldest_votes` and `mark_handled`. Parked and unparked votes are sorted separately, so a voter whose oldest
  vote is unparked is as deep as the unparked part is long, in every step. A queue for each voter would end that.
- The million new actors cost 5 to 14 s in six runs, and a node was evicted in three. The cost is linear, but two calls held the node's
  lock for about half of the 800 ms failure timeout each: the tick that delivered the arrivals of all shards (340 to 430 ms, nearly half of it
  the kernel's first touch of new pages), and the end of the sender's turn (360 ms). A busy host doubles them. See `../bugs/failover/long-pass-evicts-node.md`.
- A node copies its paused pairs and holds whenever one changes, at most once for each flush. That and its
  other work on them were under a fifth of the profile with 100,000 paused senders.
- A client reads its whole queue, of at most 8 MiB, for each refusal.
