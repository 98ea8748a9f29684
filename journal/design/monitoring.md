# Monitoring

## Problem

A researcher has to see a run's rates, latency, slowest actors and blocking voter, for any application.
Until now only the benchmark measured anything, with timestamps inside its own payloads. A vote costs
400 to 600 ns, so even one clock reading for each vote would show.

## What latency means

| Option | Result |
|-|-|
| A send time in each message | Not built. It needs synchronized clocks, and bytes in every message. |
| The sender's time from commit to ack | Not built. It uses one clock, but a receipt may stay unrecorded for 150 ms and an ack waits for the next frame. A healthy 1 ms delivery would read as over 100 ms. |
| Commit latency and mailbox latency, separately | Chosen. Each is on one clock and uses a timestamp that already existed: a record's `sealed_at` and a section's `received_at`. Together they omit the network and the outbox. |

Mailbox latency is sampled by message count. A fixed stride gives a quiet node no samples, and a stride
taken from the previous period samples every message of a burst that follows a pause. So the stride starts
at 1 in each 250 ms, grows by one for every 16 messages up to 509, and is the sample's weight.

The first version looked the section up through the turn's inputs. Parking replaces a section while a long
turn runs, so the slowest turns would have been lost or given another section's time. It now goes through
the mailbox.

## Slowest actors

The core's clock advances about once a millisecond, at whichever turn ends a slice, so sampling there blames
the wrong actor. The driver times turns instead: all of them in one slice of 31, those at which it reads the
clock anyway, those that stall a slice, and all on separate threads. A turn that never returns has no
duration, so each turn stores its start time, and a status request lists those that still run.

A wrong guess: the first turn of a slice can be timed from the slice's start, for free. That interval
includes the delivery of arrivals, so each turn now gets its own start time.

## The blocking voter

When one actor stops, every step actor soon waits for somebody, so "who is waited for" names everyone.
A stall spreads by one edge in each step, so its origin owes the lowest sequence number. That ranking needs
no traversal across nodes. In a pipeline all stages owe the same number; there a voter that appears as a
waiter ranks later. This is a heuristic with two known gaps: each node reports only eight voters, and a
graph that has finished at a low step number ranks before a stalled one.

Nothing is maintained for each vote. A status request scans the pairs of the actors that have waited for
250 ms.

## Cost

`perf record -e cpu-clock` over `seqmail bench --nodes 3 --duration 10`, release build, on a loaded AMD EPYC
machine without hardware counters. The figures are shares of the nodes' samples whose inline stack is in the
measurement code, in two runs each. They exclude the driver's clock readings, and two stores in
`shard/turns.rs`. The benchmark asks for the status ten times as often as the dashboard does.

| Workload | Data path | Status requests |
|-|-|-|
| `random` | 0.08%, 0.06% | 0.20%, 0.17% |
| `random --unaligned` | 0.12%, 0.14% | 0.12%, 0.11% |
| `lock-step` | 0.07%, 0.08% | 0.76%, 0.79% |

The first scan put every missing voter in a map, and the two columns totalled 1.6% and 2.3% in `lock-step`.
Two passes that keep only the first eight voters replaced it.

Instruction counts of the simulator before and after were useless (2.73 and 3.18 billion for the same
seeds, of which the measurement code had about 0.1%). The runs presumably diverge, since a status response
has another length.

## Standby lag

`status` showed a shard as redundant once its standby had been filled, however far behind it then fell.
The existing figure, the age of the current delta, could not fix that: it restarts at zero with each delta,
so a standby that is always 5 s behind looks current several times a minute. The lag is now the time since
the oldest change that the standby lacks was due.

The first attempt took that time from `next_delta_at`, and a scenario showed it falling to 0.2 s after every
5 s delta. The check for an unresponsive standby resets `next_delta_at` as soon as the last fragment of a
long delta has left. The lag now uses the time at which the delta was built.

With 12 actors of 50 MB on three nodes, 10 of 24 shards were `lagging` for the first seconds, and all were
`redundant` about 14 s later.

## Serving

One process polls all nodes over the existing authenticated port and serves HTTP. An endpoint in each node
would need a second port on every machine, an unauthenticated listener there, and service discovery for
hosts that a scheduler picks.

| | 200 nodes, real | 2,000 nodes, synthetic answers |
|-|-|-|
| Page data for each update | 131 KB, 11 KB with gzip | 1.1 MB, 30 KB with gzip |
| `/metrics` | 310 KB, 13 ms | 2.6 MB, 22 ms |
| The dashboard process | 1.7% of a core, 30 MiB | not measured |

Synthetic nodes are nearly identical, so they compress too well. Compression made paging on the server
unnecessary: the page gets all nodes, draws one square for each, and lists 25.

Histograms are summed over the cluster by the poller. With a `node` label they would add 68 series to each
node's 26.

## Access to the dashboard

The first server listened on loopback and checked the `Host` header against DNS rebinding. That was the wrong
threat: the dashboard runs on a cluster's login host, where every other user can connect to loopback, and the last
line of a Python error often quotes data (`KeyError: ...`).

| Option | Outcome |
|-|-|
| A Unix socket with mode 0600 | `ssh -L` can forward it, but neither Prometheus nor a local browser can connect |
| A token in a cookie | Cookies ignore the port, so the browser would send it to every other server on `localhost` |
| A token as the first path segment | Chosen. The page's references were already relative, and Prometheus has `metrics_path` |

The token also defeats rebinding, so the `Host` check and its `--allow-host` flag were deleted.
