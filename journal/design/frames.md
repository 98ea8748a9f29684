> Partly superseded by [step-latency](step-latency.md).

# Frames without allocations, and fewer wake-ups

Builds on `transport.md`. Supersedes its statement that each received frame gets its own allocation, and the pacing of step rounds in `lab-scale.md`.

## Problem

On 200 nodes a peer cost 154 µs a tick, against 27 in the reference. A frame took about twelve allocations, each write caused a second `Node::flush`, and each
arrival a wake-up and a flush. A receiver got a fresh buffer, so it could not read a frame while that was in the cache without keeping all of it.

## Sending

| Option | Outcome |
|-|-|
| The core writes into the TLS buffer through a callback | Not built. It holds the node's lock during encryption, and no other thread could take the connection. |
| The core gathers each frame into a pooled buffer | Not built. A sweep of 200 frames is 8 MB, so the transport's second copy would miss the cache. |
| A pooled list of ranges, which the transport gathers into the TLS buffer | Chosen. One copy, outside the lock. A placeholder range takes each length afterwards, so the wire format is unchanged. |

The transport hands each written frame back to the pool. It is ordinary ownership: the prototype's ring buffer had none, and probably wrapped in one run.

Bytes that wait in the transport count as a backlog only from half a part onward. No caller can then wait for a smaller amount, so reporting its write needs no flush.

## Receiving

The frames of one read are assembled in one reused buffer, and the core handles them before the next read. `FrameBytes::to_bytes` copies what it keeps. A frame over 128 KiB, one
that spans two reads and one read by another thread have their own buffer, and `to_bytes` then only counts a reference. A pool for those was not built: the allocator returns the buffer just freed.

## Wake-ups

| Option | Outcome |
|-|-|
| Sleep 1 ms between polls while a round arrives, as the prototype did | Not built. It delays each hop of a late node's commit, and that node is the one that the round waits for. |
| A second epoll set with only the urgent sockets, for the pause | Not built. The waker and blocked writes would have to be in both sets. |
| The links of non-partners in a nested set, which is muted during a burst | Chosen. Commits, clients and the disk wake the node at once. |

The set is muted only while the schedule misses at least 16 frames, whose handling takes longer than the pause. So a round's last frames and a quiet round trip never wait.
The price is a second `epoll_wait` for an input from a non-partner.

## The pacer

A sweep of 200 frames blocked the next for twice the commit latency, and at least 25 ms. A lock-step round is often shorter than that. It cannot merge with the next, so
delaying it saves no frame. A round of steps now cancels the pacer's debt. Timers do not wait for their receivers, so their rounds are still paced.

## Results

`random` on 64 nodes of 300 actors, which have the lab's frames, with the clocks slowed 8 times. Simultaneous, verified runs on a busy host, in which equal runs differ by about 5%.
The receiver still kept every frame.

| Build | CPU ns a vote | Flushes a tick |
|-|-:|-:|
| Before | 1,858 | 57.9 |
| Pooled and borrowed frames, with the nested set but no muting | 1,869 | 48.2 |
| With muting throughout each burst | 1,798 | 38.5 |

Wrong guess: that the allocations were much of a peer's cost. The allocator's samples fell by half, but that is 1% of the profile. The rest is cache misses, spread over every
function that a wake-up runs. Borrowing gains only once the receiver scatters from the buffer, and until then costs a copy within the cache.

With the count of missing frames, the new schedule and the input rows, a node made 33 flushes a tick for 84 received frames. Under `strace`, which slows it, one node
made about 105 `send`, 96 `recv` and 76 `epoll_wait` calls a tick for 96 frames. The pacer's change was not measured: it needs 200 nodes in lock-step.

## Retransmission timeout

A link's burst often loses its last packet, which waited for Linux's minimum timeout of 200 ms. With 5% loss at one of 8 machines, 1,500-byte packets and CUBIC, the p99 of all
votes rose from 64-70 ms to 287-332. With `TCP_RTO_MIN_US` at 5 ms, a run with that loss and one without ended at 74 and 87 ms, on a busier host.

The first version used 5 ms everywhere. But the kernel keeps its delayed ACKs below the minimum, so where a frame is one packet, its ACK no longer leaves with the peer's frame.
The lab's tunnels have such an MTU, and pay for each packet. 24 nodes on loopback, simultaneously, in thousands of packets for the same 63,000 with data:

| Minimum | `random` | `lock-step` |
|-|-:|-:|
| 200 ms | 91.8 | 89.1 |
| 48 ms | 91.0 | 90.4 |
| 5 ms | 113.2 | 112.3 |

So segments above 9,000 bytes get 48 ms. Lowering it only after a retransmission was not built: both ends would have to agree. A short timeout also makes CUBIC restart its slow start after
each idle tick, which only a system setting prevents. That cost was not measured on a network with delay.

## Layers

18 of the core's top-level modules formed one cycle, mostly because the protocols embed tables and statuses, while those use the codecs. Moving the protocols up would have changed
imports in every crate. Instead the codecs moved down to `encoding`, five shared values to `types`, and the table's gossip up to its own module.
