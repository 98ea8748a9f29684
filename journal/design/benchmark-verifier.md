# The benchmark's ledger, verifier and measurements

The benchmark has to prove every run correct, yet its handlers and state count against the figure that it
measures. It also has to keep measuring while the processes that hold its measurements are killed.

Timings here are from a 32-core AMD EPYC virtual machine that was shared with compilers and other clusters
(load average 10 to 40). Compare them with each other only.

## What a vote costs to check

One call on 196 bytes, best of three loops:

| Operation | ns |
|-|-:|
| `xxh3_64` | 18.7 |
| `crc32c` crate | 17.3 |
| `rapidhash_v3` (chosen) | 10.7 |
| `fastrand` `fill`, 187 bytes | 30.7 |
| `xoshiro256++` `fill_bytes`, 187 bytes | 27.9 |
| `SystemTime::now` | 35.2 |
| Uncontended mutex | 13.8 |

The clock costs more than the checksum, so it is read once per batch, and latency is recorded once per run of
votes with the same tick. The checksum covers the nonce, so the digest folds only the checksum: one multiply.
A vote carries its tick and not a timestamp, which keeps the smallest vote at 16 bytes.

With a warm cache, sending costs 5 ns a vote in `random` and 41 ns in `distinct`; receiving costs 18 ns.

The wrong guess was that those numbers would hold in a node. `perf` on 4 nodes and 2,000 actors (`random`)
showed ten times as much, nearly all of it cache misses: an actor is cold when its turn starts, and the loads of
its header, its keys and its tallies waited for one another. Three alternating runs each, counting the samples
in the handlers, the checksum and the clock:

| Variant | Handler ns per vote | Share of all samples |
|-|-|-|
| Three `Vec`s, loaded on demand | 209, 216, 212 | 14.3-14.7% |
| Touch the first 256 bytes of each array when the turn starts; inline the vote's decoding (chosen) | 154, 152, 158 | 10.9-11.4% |
| The same, with up to 40 peers stored inside the actor (`tinyvec`) | 161, 164, 156 | 11.3-11.9% |

The two changes of the second row were not measured apart. Inline storage removes a pointer and gained nothing,
so it was not kept. In the chosen variant, the first load of the actor and the first load of its keys are still
over 40% of the message handler. Only the runtime knows which actor runs next, so only it can hide those.

## The ledger

A pair has a 32-bit count and a 32-bit digest at each end. The sender's neighbors are recomputed from the seed
on load. The receiver cannot compute its in-neighbors without the whole graph, and a multicast cannot carry a
slot number for each recipient, so it learns and stores their keys: 4 more bytes, which never change. An actor
of the default workload saves about 900 bytes.

No one holds the graph, and the start message spreads down a tree of degree 64, so the client sends one message
whatever the size. Decoding and comparing 1.5 million actors (37.5 million pairs) in memory took 15 s for `sheet`
and 26 s for `random`, on one thread. Reading that many from a cluster has not been measured.

## Exposing a rollback of the whole cluster

Rejected: reading a few actors during the run and requiring their counts to grow. Ticks are never skipped, so
after a rollback the actors catch up at once, and digests at different counts cannot be compared.

Chosen: a probe makes the actor draw a nonce, fold it into its state and reply. The client holds the same chain,
so a lost nonce shows in any later reply and in the final state, even if the probe is delivered again.

On real processes, restoring all three data directories from a copy that was 3 s old failed the run as it
should. The client library noticed first, because its own accepted count had gone back from 62 to 34. The probe
chain is therefore exercised by the in-memory tests.

## Measuring a stall

- Rejected: the gap between an actor's own turns. A primary without a backup keeps running turns for a while.
- Rejected: the largest latency plus a tick. It reports a backlog as a stall.
- Rejected: a last-arrival time for every pair. It adds 4 changing bytes to the 8 of each receiving end.
- Chosen: one witness for each sender. The vote has one byte for it, the low byte of the witness's key. Other
  recipients with the same low byte also watch, which is harmless.

## Samples from turns that never commit

The first `pause` run reported a `worst_second_p99` of 4,030 ms beside a longest stall of 1,328 ms. The paused
primary woke up after its takeover and handled its old mailbox, and those turns, which could never commit, were
in the volatile histogram. Actors now keep their largest latency in durable state, and the client discards
samples above it. Uncommitted samples below it remain; keeping histograms in state would cost replication bytes.

## Cleaning up

- A node exits when its standard input closes, but a stopped process does not read. Nodes therefore also get a
  parent-death signal. Linux ties that to the spawning thread, so one long-lived thread spawns them all.
- METIS replaces the SIGTERM handler while it partitions. The launcher blocks its signals and reads a `signalfd`.
- A port that is found free can be taken while its node is down. Ports come from outside the ephemeral range,
  and a UDP socket with the same number locks each against other launchers.
