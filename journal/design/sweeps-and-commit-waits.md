# Faster sweeps and shorter commit waits, none of which shortened a step

Continues [socket-threads](socket-threads.md) and [step-time](step-time.md). **Nothing here was kept.** Each variant is a commit in the history.

## Problem

In `lock-step` on 200 four-core machines, one thread encrypted and wrote a step's frames in 19 ms (47 on the last machine) while three cores were idle. The commit waited 25 ms for
backups and witnesses (49 on the last), where the hardware needs 6. The guess was that both came from that one thread.

## Method

All nodes changed variant every 1 or 2 s of one run, on virtual machines with stolen time whose traffic crosses user-space tunnels. Four runs had 48 machines and one had 200, all with 1,500 actors for each machine.
A time is the mean in ms over 8 to 26 windows, with their standard error. Compare only within a row: hosts differed between runs.

## Variants

| Variant | Commit | Machines | Step without | Step with | What changed |
|-|-|-:|-:|-:|-|
| *Bursts:* up to four threads share the queued bulk writes and reads, with one wake-up each. The polling thread takes back what no thread has started, and any connection that a commit needs | `c2a556a8` | 48 | 129 ± 24 | 130 ± 9 | The median sweep fell from 17 to 11 ms |
| | | 48 | 122 ± 9 | 149 ± 32 | From 17 to 10. The median steps were 106 and 108 |
| | | 48 | 83 ± 5 | 81 ± 3 | From 15 to 8 |
| | | 200 | 142 ± 8 | 148 ± 8 | From 19 to 12, and the last commit was 8 ms later |
| The same for writes only | `c2a556a8` | 48 | 122 ± 9 | 118 ± 6 | |
| CUBIC in place of BBR | `c2a556a8` | 48 | 122 ± 9 | 136 ± 21 | |
| The polling thread spins for 20 ms before it sleeps, with moves off | `c2a556a8` | 48 | 194 ± 17 | 170 ± 8 | 172 ms of CPU a step in place of 61. With moves on, another run had 132 ± 13 and 137 ± 50 |
| A record does not wait to share a journal write | `ca80dc4f` | 48 | 81 ± 3 | 87 ± 5 | |
| That, no such wait for a witness, and a sweep of the committed half if the rest is 3 ms late | `75400439` | 200 | 139 ± 6 | 148 ± 8 | The medians of a run on 48 were 72 and 68 |
| That, and always two waves: a witness request and a sweep for each half | `75400439` | 200 | 139 ± 6 | 141 ± 5 | 99 ms in the tunnel and kernel in place of 88 |
| Both witnesses at once | `9ddfb068` | 48 | 91 ± 5 | 86 ± 9 | The medians were 69 and 70 |
| *Pacing:* a sweep leaves at 300 MB/s | `ca80dc4f` | 48 | 81 ± 3 | 80 ± 2 | The last commit at 67 ms in place of 71 |
| At 200 MB/s, until 60% of the peers have sent theirs | `ca80dc4f` | 48 | 81 ± 3 | 79 ± 3 | At 64. Against neighboring windows it gained 5% ± 3 |
| At 120 MB/s, until 75% have | `ca80dc4f` | 48 | 81 ± 3 | 84 ± 2 | At 57 |

Bursts cost `random` no CPU on eight local nodes (1.54 ± 0.03 cores against 1.59 ± 0.04). They were not measured with a vote delay, or on a network that is faster than one thread, where they may pay.

Pacing is the only variant with a cheap gain, and its rate was tuned to these tunnels. A node cannot see their queue, and a frame of one segment gets its TCP acknowledgement up to 40 ms late, so neither gives a rate.
A wrong rate slows every step on a fast network, and any pacing would distort the arrival times by which the planner finds late nodes.

## Why

**The tunnel limits a sweep, not the thread.** It is two single threads, and a sweep is 7 to 9 MB. The node that would be last in the next step started it 39 ms after the last commit on one thread, and 35 ms with bursts, in the means of one run on 48 machines.
Faster writes only move the bytes into the tunnel's queue, where the node's answers as a backup and a witness then wait behind them.

**A commit is six delays with long tails, and a round waits for the worst of about nine commits.** `ca80dc4f` logs each message at both ends. Times in ms on 48 machines with bursts, over 57,000 records and 30,000 requests:

| Part | Median | Mean | 90% | 99% | Mean within 10 ms after the partner's sweep began | The same with pacing |
|-|-:|-:|-:|-:|-:|-:|
| A record of about 125 kB travels | 3.3 | 4.3 | 6.9 | 23 | 5.6 | 5.1 |
| The backup syncs it | 3.0 | 4.0 | 7.4 | 19 | 5.8 | 4.6 |
| Its answer travels | 1.2 | 1.8 | 2.8 | 11 | 5.5 | 3.3 |
| The request travels | 1.3 | 2.3 | 4.4 | 18 | 4.5 | 2.3 |
| The witness syncs it | 3.0 | 4.4 | 8.5 | 24 | 6.1 | 4.1 |
| Its answer travels | 1.6 | 2.9 | 7.1 | 17 | 7.0 | 3.6 |

The medians add up to 13 ms, and no part has a quarter of the mean's 20. One journal write takes 1 to 2 ms, and an entry usually waits for the running one. No node's delays repeat with a period of up to 2 s, so standby deltas and checkpoints do not cause the tails.

**The bytes are near their floor.** On 165 working machines a vote costs 222 bytes, of which by calculation 185 are payload, 29 records and 8 headers, floors and acks. An actor's record has 456 bytes of state and payload, and 100 of recipients.
Omitting the recipients would save 2% of all bytes, and change the stored format.

## Stalls of one connection

In one run on 48 machines, one node got its last votes 200 to 380 ms after all others in 3% of the steps. Such stalls also occurred with CUBIC and before any of these changes, and in at most about 1% of the steps elsewhere.
`75400439` logs the TCP state of a connection without progress. The next run had three such connections in 1,400 steps. Each had sent data that was unacknowledged after a retransmission timeout, and none had unread input or bytes waiting in the node.
So those three stalled below the node. The run with 3% had no such log.

## Not built

| Option | Why not |
|-|-|
| Send a round's frames before its commit, and release them after it | It could hide the commit behind the sweep, and is the only large gain left here. But it replaces output commit with a weaker rule at the sender, and a commit that fails must reset every link |
| The backup asks the witness | It saves one hop of about 2 ms for more requests ([two-witnesses](two-witnesses.md)) |
| Fewer distinct backups for each node | A failed node's shards would go to fewer machines. Its gain was not estimated |
| Send to the slowest peers first | A replay of 48 machines saved 2 ms of 79, and 3 with knowledge of the next step |
| A small write on the polling thread | A stalled disk would stop the heartbeats that report it |

## Wrong guesses

- That a sweep's time is on the critical path. Its bytes are.
- That late backups are those that hold a record during their own round, for up to 16 ms. The traces suggested it, and removing the wait gained nothing.
- That a gain on 48 machines carries over. Two waves gained 11% there with moves off, and nothing on 200, where they double far more frames.
