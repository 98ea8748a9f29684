# Disk and socket I/O: epoll and a disk thread, or io_uring

## Problem

Each commit hands a batch to the disk thread and back, and each frame costs a `write` and a `read`
system call. io_uring could remove the hand-off and merge the calls. The kernel (Linux 7.3) allows it.

## The alternatives

Each is reverted by the next commit. The baseline is `d1a84e1`. Both use the `io-uring` crate.

**Disk, commit `5c2b630`.** The loop encodes the batch and submits a linked `O_DIRECT` write and
`fdatasync`, which post one completion. The ring's descriptor is in the loop's epoll set. There is no
disk thread, but the first use of a segment runs on a temporary thread, because creating the file takes
several fsyncs.

**Sockets, commit `48e3b29`.** The loop waits in `io_uring_enter`, with `COOP_TASKRUN`. Each connection
keeps one receive outstanding, into a buffer of its own, and a round of sends to all peers is one
submission. Only the listener, dialing sockets and the waker stay in epoll, which the ring polls.

The disk variant passes the disk module's tests (adapted, since there is no thread to wait for) and the
socket variant passes the transport's, unchanged. Both passed `seqmail bench` on `random` with a kill
(longest stalls of 252 and 234 ms, against 249 ms), and on `distinct` with a kill followed by `restart-all`.

## Results

The method and its noise are described in [standby-feed.md](standby-feed.md).

### At the same time

`random` has 6,000 actors, and the others 1,500. The ratio is to the baseline run of the same round.

| Profile | Design | M votes per CPU-second | Ratio | p99, ms | Network B/vote | Disk B/vote | Peak RSS, MiB |
|-|-|-:|-:|-:|-:|-:|-:|
| `random` | Baseline | 2.10 / 2.09 / 1.62 / 1.75 | | 69 / 33 / 199 / 70 | 76-78 | 90-94 | 83-188 |
| `random` | Disk ring | 2.16 / 2.12 / 1.58 / 1.79 | 1.03 / 1.01 / 0.97 / 1.02 | 79 / 37 / 201 / 83 | 78-79 | 92-94 | 78-145 |
| `random` | Socket ring | 2.20 / 2.05 / 1.61 / 1.75 | 1.05 / 0.98 / 0.99 / 1.00 | 79 / 35 / 126 / 72 | 78-79 | 92-94 | 85-132 |
| `distinct` | Baseline | 0.69 / 0.67 / 0.57 / 0.63 | | 38 / 66 / 87 / 61 | 425-428 | 526-531 | 70-112 |
| `distinct` | Disk ring | 0.68 / 0.70 / 0.58 / 0.63 | 1.00 / 1.04 / 1.01 / 1.00 | 39 / 52 / 91 / 65 | 425-436 | 526-539 | 74-110 |
| `distinct` | Socket ring | 0.66 / 0.62 / 0.58 / 0.60 | 0.97 / 0.93 / 1.02 / 0.95 | 34 / 78 / 117 / 59 | 425-442 | 526-547 | 74-101 |
| `skewed` | Baseline | 0.65 / 0.62 / 0.61 / 0.59 | | 69 / 75 / 69 / 78 | 418-432 | 513-530 | 104-132 |
| `skewed` | Disk ring | 0.63 / 0.64 / 0.63 / 0.61 | 0.96 / 1.04 / 1.03 / 1.03 | 71 / 70 / 67 / 67 | 415-423 | 512-519 | 97-162 |
| `skewed` | Socket ring | 0.63 / 0.60 / 0.61 / 0.61 | 0.97 / 0.97 / 1.00 / 1.03 | 72 / 77 / 59 / 75 | 414-423 | 512-520 | 97-145 |

### Alternately, 6,000 actors

The offered load is 1.50 M votes/s, and 1.75 M for `skewed`. A run above it was draining a backlog.

| Profile | Design | M votes per CPU-second | M votes/s | p99, ms | Network B/vote | Disk B/vote | Peak RSS, MiB |
|-|-|-:|-:|-:|-:|-:|-:|
| `random` | Baseline | 1.71 / 1.93 / 2.01 | 1.59 / 1.50 / 1.50 | 344 / 49 / 31 | 77-78 | 90-92 | 82-126 |
| `random` | Disk ring | 1.87 / 1.95 / 1.95 | 1.50 / 1.50 / 1.50 | 105 / 103 / 77 | 78-79 | 92-94 | 94-114 |
| `random` | Socket ring | 1.85 / 1.92 / 1.90 | 1.50 / 1.50 / 1.50 | 369 / 229 / 109 | 78-79 | 91-94 | 100-120 |
| `distinct` | Baseline | 0.89 / 0.67 / 0.78 | 1.50 / 1.73 / 1.50 | 180 / 1,475 / 71 | 426-457 | 594-764 | 152-452 |
| `distinct` | Disk ring | 0.44 / 0.77 / 0.77 | 0.94 / 1.50 / 1.50 | 2,949 / 143 / 78 | 425-515 | 594-763 | 200-637 |
| `distinct` | Socket ring | 0.69 / 0.73 / 0.70 | 1.50 / 1.50 / 1.50 | 451 / 92 / 401 | 439-457 | 640-696 | 206-361 |
| `skewed` | Baseline | 0.69 / 0.45 / 0.58 | 1.75 / 1.24 / 1.92 | 217 / 3,211 / 942 | 436-486 | 667-796 | 280-718 |
| `skewed` | Disk ring | 0.69 / 0.38 / 0.70 | 1.73 / 0.98 / 1.75 | 266 / 3,965 / 197 | 438-547 | 667-923 | 294-590 |
| `skewed` | Socket ring | 0.32 / 0.62 / 0.59 | 0.79 / 1.48 / 1.88 | 5,767 / 2,490 / 1,245 | 461-575 | 765-1,001 | 420-805 |

The same with the data directories on tmpfs, where a write is a copy and not a device operation:

| Profile | Design | M votes per CPU-second | M votes/s | p99, ms | Network B/vote | Disk B/vote | Peak RSS, MiB |
|-|-|-:|-:|-:|-:|-:|-:|
| `random` | Baseline | 1.82 / 1.43 / 1.79 | 1.50 / 1.51 / 1.50 | 58 / 174 / 82 | 78 | 92-93 | 93-122 |
| `random` | Disk ring | 1.75 / 1.50 / 1.80 | 1.50 / 1.50 / 1.50 | 54 / 252 / 49 | 78 | 92 | 83-106 |
| `random` | Socket ring | 1.63 / 1.75 / 1.70 | 1.50 / 1.50 / 1.50 | 143 / 79 / 62 | 78-79 | 92-94 | 97-138 |
| `distinct` | Baseline | 0.67 / 0.55 / 0.51 | 1.62 / 1.09 / 1.53 | 352 / 3,670 / 2,589 | 444-511 | 675-881 | 472-544 |
| `distinct` | Disk ring | 0.50 / 0.66 / 0.63 | 0.87 / 1.50 / 1.64 | 3,867 / 178 / 2,064 | 445-552 | 654-923 | 233-422 |
| `distinct` | Socket ring | 0.42 / 0.30 / 0.43 | 1.15 / 0.62 / 1.18 | 2,654 / 7,012 / 3,310 | 510-556 | 862-901 | 524-793 |
| `skewed` | Baseline | 0.59 / 0.52 / 0.44 | 1.72 / 1.96 / 1.08 | 2,949 / 1,475 / 5,308 | 451-523 | 770-905 | 442-576 |
| `skewed` | Disk ring | 0.68 / 0.47 / 0.51 | 1.75 / 1.75 / 1.46 | 98 / 1,180 / 1,393 | 424-459 | 628-755 | 270-510 |
| `skewed` | Socket ring | 0.53 / 0.63 / 0.54 | 1.95 / 1.75 / 1.41 | 1,098 / 118 / 2,163 | 419-485 | 612-813 | 234-442 |

## Decision

Keep epoll and the disk thread. The median ratios of the simultaneous runs are:

| Variant | `random` | `distinct` | `skewed` |
|-|-:|-:|-:|
| Disk ring | 1.02 | 1.00 | 1.03 |
| Socket ring | 1.00 | 0.96 | 0.99 |

Single rounds range from 0.93 to 1.05, so the disk ring's gain of up to 3% is within the noise, and p99
has no consistent direction. The likely reason, which was not profiled, is that a node already makes few
and large system calls, whose cost is the copying and the TCP processing that io_uring also does.

Both variants cost something that these figures do not show. They need `unsafe` code for buffers that
the kernel owns, and a second implementation for hosts that disable io_uring. The disk ring moves
encoding and checksums onto the loop thread. The socket ring reserves 672 KiB of address space for each
connection, where the baseline shares one buffer.

Not measured: registered buffers, multishot receives, zero-copy sends, the latency of an idle cluster,
and nodes with hundreds of links. Merging system calls has the most to gain in that last case, since
these nodes had three peers each.
