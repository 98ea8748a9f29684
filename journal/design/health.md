# The verdict and the event history

## Problem

Monitoring said "serving" whenever every shard committed. Two runs on real processes showed how little that means:

| Run | What was true | What `status` showed |
|-|-|-|
| 12,000 timer-driven actors on three nodes that share one core | Votes were 6.2 s late at the median after 24 s | `serving`, exit status 0, a median mailbox latency of 48 ms |
| A lock-step mesh in which no cell votes any more | 0 steps a second for 16 s | `serving`, exit status 0 |

Latency histograms count work that has run. The timer throttle turns overload into overdue timers, which are in no
histogram, and a stall has no samples at all. The page also judged health by its own rules in JavaScript, a finished run
looked like a crashed one, and a failure left no trace once its node was back.

## Measuring what waits

| Option | Result |
|-|-|
| A histogram of timer lateness, filled when timers fire | Not built. It is empty in a stall, like the others, and adds work to each turn. |
| The monitor compares counters between polls | Not built. A single `status` has no earlier poll, one live actor hides a stalled graph, and the nodes could not record the result. |
| Each node scans for its oldest waiting work, on request | Chosen. Every timestamp existed, so the message path is unchanged. |

The node also rates each delay, so that the history and all three views agree. With 16,000 actors on one core, `status`
said `behind by 19.3 s` while the benchmark's own timestamps gave a median of 19.1 s and a p99 of 20.2 s.

A fixed timeout would call a model with 30 s steps stalled in every step. So a step actor is overdue after three times
its longest recent interval, which costs a few arithmetic operations in each step. Two first attempts were wrong, and a
scenario caught each:

- The interval followed the last wait without a limit. After a 60 s stall, a second one of 20 s was not reported. One
  step can now at most double it, from 5 s.
- A step was late from the arrival of its last vote. The slowest actor of a lock-step model always has its next votes, so
  12 s steps were `behind by 12 s`. That rule would also have missed a model that falls behind its clock actor, whose
  neighbors' votes are always fresh. The age of the oldest vote counts instead, with the same allowance, while its
  backlog grows (`../bugs/monitoring/untrue-step-verdicts.md`).

Ten seconds without room to send was a stall at first. But a paused sender resumes only when half of the backlog is gone,
which can take minutes in a pipeline that is working. That is now `behind`. The stall is reported at the recipient: a
handler that does not return, a suspension, or a client that acknowledges nothing.

A lock-step model that waits for input cannot be told from one in which a handler forgot to vote: in a ring, both end with
no vote anywhere. Both are `stalled`, because a false `healthy` costs a six-hour run.

`unknown` is an eighth verdict. When silent nodes hold the shards, the monitor may be the one that is cut off, and each of the
other seven could be false. A refused connection is evidence, and gives `stalled` or `stopped`.

`behind` and `degraded` have exit statuses of their own. Status 0 would have kept every script working, but a script that
checks it would still not have noticed votes that are 21 s late.

## Actors that are ahead

An actor that is ahead of its recipients waits for room or for input, and that is not late. Its node cannot see those recipients.

| Option | Result |
|-|-|
| The node's own actors of a type stand for the recipients | Removed. A remote readout gave a false stall, and an unconnected local one hid a real one. |
| A node with such an actor asks all nodes for their types' rates and clocks | Removed. Each such node sent every node a query a second, and a type says nothing about who takes whose votes. |
| The node exports the delay with a condition, and a summary of its groups; the reader decides | Chosen. No message between nodes, and the summary has the voters' keys as ranges, so the test is by actor. |

The rule rests on one observation: a stall that matters reaches the last layer, which has no excuse. So a waiter whose votes a later layer
takes is never late by itself, and counts only as the origin of that layer's stall. That also ended the step tutorial's false `behind`. A step
that had waited `timeouts.stall` for room had always counted, for the sake of a recipient that never starts, but a paused sender resumes only when
half of its backlog is gone, which takes longer than that before slow steps.

The cost is in the history, which each node records alone: it now has only the unconditional delays. This supersedes the fixes in
`../bugs/monitoring/remote-source-reported-late.md` and `unrelated-readout-hides-stall.md`, and closes `early-layer-reported-stalled.md`.

## Where the history lives

| Option | Result |
|-|-|
| The dashboard or the launcher records | Nothing is recorded without them. The launcher only copies. |
| In the table or the Raft log | One ordered copy, but it stops without a quorum, which is when it is needed. It would also put monitoring in a stored protocol format. |
| Every node records every table change | Each failure is stored and fetched 200 times, and every node keeps a second copy of the table. |
| Controller members record table changes, and each node its own delays and faults | Chosen. A failure has three to five full records. |

Readers merge records by the node id and the table version of its admission, not by time, since clocks differ. A member
that was away sees a change late, with the recovery already complete, so the lowest table version wins.

The first version measured a failure's cost from the eviction, and reported 93 ms for a paused node whose shards had stood
for about a second. Only a node's partners know when it last answered, so they now record that, and the reader adds it.

Changes of several nodes were first shown as one row if they were within 2 s. That joined unrelated restarts, and hid a
crash loop. A row is now the equal changes of one table version.

The file is rewritten whole, at most once a second and only after a change. A stall never ends on a node that is killed, so
ongoing events are saved too. The file's modification time doubles as the heartbeat from which a restarted node computes its
downtime: after a restart of the whole cluster, no other node knows it.

Periods of being behind can recur every few seconds for hours. They have their own limit, under which the smallest go
first, so that they cannot displace a failure.

## Cost

200 node processes with 10 actors each on one loaded 32-core machine, in the development profile, with 20 kills and one
pause in 55 s:

| Figure | Value |
|-|-|
| Failures in the history | 21 of 21 |
| The recorder thread | 0.17 ms of CPU time a second on each node |
| `events.json` | 139 bytes to 14 KB, median 0.8 KB |
| The dashboard process | 2.0% of a core |

The recorder's CPU time on three nodes under `bench`, once each, in the same profile:

| Actors on each node | Each second | Share of the node's CPU time |
|-|-|-|
| 1,500, `random` | 0.45 ms | 0.19% |
| 1,500, `lock-step` | 0.64 ms | 0.07% |
| 100,000, at 0.2 Hz | 4.0 ms | 0.69% |

A sample visits every actor with the node locked, as a status request does. Its interval grows from 1 s up to 10 s to
keep that under 0.5% of the time. That alone took an idle node with 100,000 actors over its target of 1% of a core, so a
node that has run no turn and has no delay spends a tenth of it.
