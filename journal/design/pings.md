# Pings: a silent machine is not a busy one

Supersedes the election's limit in `failure-timeout.md`. The 800 ms remain for a process that answers pings.

## Problem

A silent machine stalled actors for over a second, of which 800 ms were detection. The timeout could not be shorter, because heartbeats wait for the event loop,
and overloaded nodes were already evicted wrongly. With a shorter one the controller's election still took 600 ms.

## Options

| Option | Verdict |
|-|-|
| A timeout that adapts to the gaps between echoes | Rejected on paper. One long pass of the loop, such as a large copy, follows any time of punctuality. |
| The peer's TCP acknowledgements | They show a dead machine, but not a stopped process |
| Heartbeats from their own thread | About 600 datagrams a second at each node, also when idle |
| A second TLS connection to such a thread | It needs no UDP, but shares TCP's retransmission timeouts, and doubles a node's connections to its partners |
| **UDP pings, only while a link is unusually silent** | Chosen. They cost nothing in a steady state. |

Pings count only for a partner that has answered one, so a firewall leaves the old timeout. A verdict needs eight unanswered pings and 200 ms. That time grows to four times the
reporter's own recent lateness, as in Lifeguard, and to twice the peer's last stop. A configured timeout keeps its meaning: pings shorten it by at most 600 ms.

**The cost:** a process whose threads all stop for over 200 ms, with no shorter stop before, can be evicted. It took 650 ms before. No rule can tell it from a failure that early.

The election's timeouts were not scaled down, which would multiply Raft's heartbeats. A member that finds the leader silent drops its lease, as it did for an exited process.
The poll needs a quorum that has done the same, so one wrong suspicion disrupts nothing. The new leader was elected 4 ms after the fourth suspicion.

A partner that several machines report, that reports nothing, and that the leader does not hear either is left out of a silent suspect's majority. Without the last condition,
two nodes with working disks could evict all nodes with stalled ones.

## Wrong guesses

- The first runs on real processes gained nothing. The launcher and the test clusters reserved each port by binding its UDP number. The lock is now an abstract Unix socket.
- The usual gap was first the decaying maximum that extends the failure timeout. It remembers the idle heartbeats' 150 to 200 ms for seconds, so it is now the maximum of the last 0.4 to 0.8 s.

## Gains

Eight nodes at lab density, one of them stopped. Every run shared 32 cores with other work, so the backlog after the takeover dominates, and the target of 0.5 s has not been shown.

| | Before | After |
|-|-|-|
| Silence until a partner's report, at a load of 50 | 800 ms by the setting | 286-398 ms |
| The same at a load of 150 | | 295-504 ms |
| Longest stall at a load of 50, this change alone, not alternating | 1,239-1,638 ms | 642, 659, 775, 840, 1,016 and 1,361 ms |
| Longest stall at a load of 115, alternating, with other changes | 1,261-1,458 ms | 914-1,049 ms |
| The same at a load of 110 to 140, an earlier revision | 1,301-2,746 ms | 954-2,818 ms |
| Pause of the leader's shards with a failure timeout of 200 ms | 549-693 ms | 242-322 ms |

Eight runs of 16 nodes under replayed noise, at a load of 75 to 165, evicted no node. One of three runs of the earlier code did.

## A shorter stall

Eight nodes at lab density on eight cores of their own, from the logs of single runs:

| Part of the stall | ms |
|-|-:|
| The link's usual gap, which is one tick | 80-110 |
| Unanswered pings | 208 |
| A majority of the reports, and the table | 5-45 |
| New primaries, and the record of their pairs | About 50 |
| Late ticks, commits and retransmission | 80-150 |

The reporter's own lateness counted four times. Its start-up, with passes of 110 to 150 ms, therefore added up to 400 ms for several seconds: one of three stalls took 994 ms. It now counts twice, and the timeout
starts at the end of the usual gap and not at the next tick. Stalls were then 465 to 527 ms in seven runs, and 491 to 678 ms in eight others, against a target of 500. The first two rows are the price of tolerating a stop of 200 ms.

The wrong guess was that real machines stop entirely. On 200 of them, a sampler's longest delay was 63 ms. They lose or delay pings instead, while their network is saturated. So the timeout now grows by 1 ms for each node, up to
400 ms. Overloaded machines there still got single reports after 450 to 510 ms. A power loss was reported after about 500 ms, and that second's p99 of `lock-step` was 770 ms.
