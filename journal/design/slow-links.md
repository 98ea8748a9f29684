# Slow links

## Problem

Four idle nodes with 128 MiB of state, links of 10 Mbit/s, and one restart: healthy nodes were evicted and most
shards stayed down. There were three causes.

- **Heartbeats queued behind data.** A transfer may have 8 MiB in a link's queue, in one frame, and the transport and
  the kernel hold another megabyte. An echo needed a whole frame in each direction: 7 s against a timeout of 0.8 s.
- **The controller's messages queued there too.** Its election timeout is 0.6 s.
- **The silence closed the link, and that discarded the partial transfer,** so the next attempt failed in the same way.

## Signs of life

| Option | Verdict |
|-|-|
| A longer timeout | No value fits every link, and each failover waits for it. |
| Small frames, each with a header | A burst of frames is stamped at once, so all carry the same echo. |
| Count the parts of a frame | Chosen. The transport reports a read that ends inside a frame. The receiver takes it as a sign of life, and counts it in its echo, which is one for the sender. |

Whole frames do not count without a new echo. A node that hears nothing still sends heartbeats, and must be reported.
It can hide for as long as it has bulk data to send, but it closes its silent links after three timeouts.

## Control traffic

| Option | Verdict |
|-|-|
| A priority queue in the node | Not built. It cannot overtake the transport's 640 KiB of ciphertext and the kernel's 256 KiB, which is 0.7 s at 10 Mbit/s. |
| The same with a delay-based window | Not built. It needs prompt acknowledgements of bytes, which adds frames to every busy link, and a slow start, which delays a failover on a fast one. |
| A second connection for every link | Not built. It doubles the sockets of a cluster of 200 machines. |
| A second connection while a link is congested | Chosen. |

Each header has the bytes that its sender has received, so the other end knows what is in transit, wherever it waits.
A link is congested with a quarter of `part_bytes` in transit, or with over 4 KiB and a frame that is older than half
the failure timeout. Only messages that tolerate loss and reordering use the second connection. Acknowledgements and
commits still share the first, so they are late during a transfer, but nothing is concluded from that.

## Resuming

A replica keeps the start of an update through a reset, and names the next fragment in its reply to the probe. The sender
keeps the last 32 MiB of each transfer. Two details matter:

- A fragment is named by a transfer number, not by its positions. Two updates between the same positions can differ,
  because a delta omits the chunks that were released while it waited.
- A flush put its whole backlog into one frame, and a reset loses a partial frame. Frames now end after `part_bytes`.

An update of up to four parts travels whole and starts again. So does any transfer after a change of epoch.

## Measurements

Four processes on one 32-core machine, with 1,024 actors of 128 KiB. One is killed and restarts 0.7 s later. Each cell is
one run: evictions of other nodes, and the shards of 32 that did not serve about 70 s later (90 s with `tbf`).

| Limit | Before | After |
|-|-|-|
| A proxy, 10 Mbit/s for each connection | 2, 26; 4, 31; 0, 0. None was redundant; 265 to 280 MiB were sent. | 0, 0 twice. Redundant and idle after 38 s; 117 and 120 MiB were sent. |
| The same at 5 Mbit/s | 5, 30 | 0, 0; one shard was still repairing |
| `tc tbf`, 40 Mbit/s for all links together, with a queue of 100 ms | 0, 0, with 8 elections; redundant after 27 s | 0, 0, with 1 election; redundant after 32 s |
| The same at 10 Mbit/s | 13, 32, with 13 elections | 0, 0, with 1 election; four shards were still repairing |

The proxy gives a second connection bandwidth of its own, which flatters this design. `tbf` does not.

A tenth of the ordinary simulator seeds now end with a restart on links of 50 to 200 kB/s. Before the change, 6 of the
first 400 seeds evicted a healthy node there. The simulator had limited bandwidth before, but to 1 MB/s or more with
states of 20 kB, so no frame ever took as long as a timeout.
