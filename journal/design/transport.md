# Transport: TLS API, provider and socket handling

## Problem

Every payload crosses at least two connections, always under TLS, so the transport is the largest
CPU term per byte. Frames are typically 50 B to 600 KB, and a node may hold 2,000 connections.

All figures are user plus system CPU time of **both ends** over loopback, on a shared 32-core AMD
EPYC virtual machine with VAES (Linux 7.3, rustls 0.23.49). Options ran alternately within one run.
Absolute values moved by up to 40% between runs, so compare only within a table. The programs and
the losing options are in `experiments/transport` at commit `8a9175a`.

## Provider and rustls API

Program `tls_api`: both ends on one thread, one write and one read per 256 KiB or less,
AES-128-GCM. Median (range) of 5.

| Option | 100 B, µs/frame | 8 KiB, ns/B | 64 KiB, ns/B | 512 KiB, ns/B |
|-|-|-|-|-|
| Plain TCP | 9.8 (9.8-10.0) | 1.35 (1.31-1.37) | 0.41 (0.32-0.42) | 0.27 (0.24-0.30) |
| ring, buffered | 10.8 (10.6-10.8) | 1.83 (1.76-1.83) | 0.77 (0.69-0.91) | 0.66 (0.58-0.79) |
| ring, unbuffered | 10.4 (10.4-10.5) | 1.73 (1.63-1.78) | 0.77 (0.67-0.88) | 0.58 (0.58-0.79) |
| aws-lc-rs, buffered | 10.8 (10.8-11.0) | 1.80 (1.63-1.86) | 0.67 (0.58-0.76) | 0.51 (0.45-0.63) |
| **aws-lc-rs, unbuffered** | 10.4 (10.2-10.5) | 1.63 (1.51-1.97) | 0.64 (0.54-0.73) | 0.51 (0.42-0.59) |
| aws-lc-rs, own record layer | 10.0 (9.8-10.1) | 1.53 (1.43-1.73) | 0.59 (0.55-0.65) | 0.40 (0.37-0.53) |

- **aws-lc-rs** is 13-23% cheaper than ring at 64 KiB and above. It built here without cmake or
  clang, in a 44 s build of the crate and its dependencies with 8 jobs.
- **Unbuffered** ties with buffered on large frames and wins by 4-9% on small ones. It also works on
  our buffers, so all connections share one. The buffered API keeps a receive buffer for each
  connection and fills it 4 KiB at a time.
- **The kernel-connection API** only hands out keys. Kernel TLS could not be measured: this kernel
  offers no `tls` upper-layer protocol. The last row stands in for a hand-written record layer on
  those keys, with one copy at each end and no alerts or key updates. It would save 4-22%, which
  at first did not seem to pay for owning key refresh and record parsing. It was
  [built later](#our-own-record-layer).

Wrong guess: that the unbuffered API avoids copies. In rustls 0.23 it allocates and copies each
record in both directions, and on the sending side it makes one copy more than the buffered API.

The cost of a frame is mostly fixed: about 10 µs in the kernel, as much as 20 KB of payload. TLS
adds 0.6 µs a frame and about 0.25 ns a byte. So fewer writes gain more than any choice above.

### Processors with vector AES and no AVX-512

The table above is from a Zen 5. On a Zen 3, AES-GCM was 16-18% of the `distinct` profile, in
`_aesni_ctr32_ghash_6x`: AWS-LC (aws-lc-sys 0.48) has vector AES code only for AVX-512. ring 0.17.14
has it for AVX2. With ring's implementation of the same suite, the cipher's cost in `random` fell from
82 to 41 ns a vote, and its share of `distinct` to 8%.

Neither library wins on both processors, and rustls deprecates ring as a whole provider. So the
provider stays AWS-LC, and the one suite is chosen by the processor's features. A test connects the
two libraries.

## The whole transport

Program `stream`: two threads; each round sends one frame on each connection and waits for one
reply. The receiver retains the latest 64 MiB, as a node does, so its copies miss the cache. The
figures include `epoll_wait` and thread wake-ups. Median (range) of 3, at a load average of 27.

| Frames | Connections | Cost |
|-|-|-|
| 100 B | 8 | 19.6 (18.5-21.2) µs/frame |
| 8 KiB | 8 | 3.02 (2.66-3.17) ns/B |
| 64 KiB | 8 | 0.92 (0.73-0.98) ns/B |
| 64 KiB in parts of 200 B, slicing included | 8 | 1.21 (1.03-1.28) ns/B |
| 512 KiB (7 runs) | 8 | 0.81 (0.70-0.98) ns/B |
| 38 KB | 199 | 1.21 (0.93-1.22) ns/B |

With 2,000 connections, a handshake costs 560 µs for both ends, and an idle end holds 5 KiB of
resident memory. For 64 KiB frames, `strace -c` counted 22,911 writes and 22,937 reads, of which 15
failed. `perf` put 16% of the time in AES-GCM and 17% in user-space copies.

### Settings

Each was changed alone, starting from 256 KiB batches. Median (range) of 7, in ns/B.

| Change | Workload | Before | After | Decision |
|-|-|-|-|-|
| 64 KiB batches | 512 KiB | 0.84 (0.67-0.96) | 0.95 (0.75-1.11) | No |
| 1 MiB batches | 512 KiB | 0.84 (0.67-0.96) | 0.69 (0.56-0.76) | No: see below |
| 640 KiB batches, under heavier load | 512 KiB | 0.81 (0.73-0.94) | 0.81 (0.70-0.98) | Yes |
| `TCP_NOTSENT_LOWAT` of 16 MiB instead of 256 KiB | 512 KiB | 0.84 (0.67-0.96) | 0.82 (0.72-1.02) | No: the low limit is free |
| Reno instead of the system's BBR | 38 KB, 199 | 1.14 (0.80-1.22) | 0.97 (0.82-1.19) | No: ranges overlap, and loopback has no loss |
| mimalloc | 38 KB, 199 | 1.14 (0.80-1.22) | 0.92 (0.84-1.07) | Left to the binary |
| mimalloc | 512 KiB | 0.84 (0.67-0.96) | 0.86 (0.59-0.93) | |

Both larger batches send a 512 KiB frame in one write instead of three. One run showed a gain and
the other none, so the CPU gain is unproven. 640 KiB is the smaller size that holds every typical
frame, and a batch is also what a blocked connection buffers and a control frame waits behind.

When the receiver frees every frame at once, glibc can return the memory to the kernel, and the
next frames fault it in again. 512 KiB frames then cost 0.65-1.58 ns/B, against 0.80-0.89 with
trimming off and 0.67-0.81 with mimalloc (3 runs each). Every large buffer of a node has this
problem, so the allocator is the place to fix it, not a pool in the transport.

## Our own record layer

The second round measured the whole job instead of the transport alone: 8 local nodes on the Zen 5,
at a load average of 20-40, with the options running **at the same time** under `perf`. A figure is a
stage's samples for each 100 samples of user code that no option changes, summed over 3-5 rounds.
Stages repeat to about 1 point. The total is less steady, because the disk's kernel time varies.
`distinct` has 3,000 actors. ring was forced on for its rows; nothing here ran on a Zen 3.

Commit `4c8e77f` leaves the handshake and the key schedule to rustls, and handles records in the
socket buffer. A byte is copied once at each end instead of twice or three times, and a record
allocates nothing.

| Workload, cipher | Copies | TLS and transport code | Allocation | Total | CPU time per vote, new to old |
|-|-|-|-|-|-|
| `distinct`, AWS-LC | 23.6 to 20.3 | 6.7 to 4.3 | 13.9 to 10.9 | 257 to 244 | 0.98, 0.97, 0.97 |
| The same, 2,000 actors | 21.7 to 17.2 | 8.8 to 5.2 | 16.1 to 13.5 | 276 to 262 | 1.03, 1.03, 1.00 |
| `distinct`, ring | 25.8 to 21.2 | 6.6 to 3.3 | 12.6 to 11.2 | 281 to 273 | 0.98, 0.97, 1.01, 0.96 |
| `random`, ring | 13.3 to 11.1 | 3.3 to 1.6 | 8.1 to 7.3 | 192 to 186 | 0.98, 0.99, 0.93 |
| `sheet`, ring | 9.3 to 8.3 | 2.5 to 1.2 | 7.3 to 7.1 | 170 to 168 | 1.00, 0.99, 0.97 |
| 64 KiB payloads, fan-out 1, ring | 46.5 to 35.4 | 13.8 to 6.9 | 28.6 to 22.5 | 511 to 467 | 0.90, 0.91, 0.93 |

The three stages fall by 3.3-3.9% of the `distinct` total, 2.4% of `random`, 1.5% of `sheet` and 4.7%
with 64 KiB payloads. The second row's CPU time contradicts its profile; it ran at the highest load.

Over 8 simultaneous pairs, a message in a quiet cluster took 1.02-1.26 ms at p50 before and 1.04-1.29
after, and each version had the higher p99 four times. A client's send rate, new to old, had a median
of 1.00 over 12 pairs (0.53-1.14; all but one were above 0.94).

- **Cipher interface.** rustls's `MessageEncrypter` returns a new allocation. Its QUIC `PacketKey`
  works in place, builds the same nonce and exists for both libraries, so the layer has no
  cryptographic code and no `unsafe`.
- **Handover.** rustls gets one record at a time until the handshake ends. Otherwise it could consume
  a key update that follows in the same read, and its queued answer would be lost with it.
- **rustls 0.24** is only a pre-release, and was not tried.

### Removing the last copy gains nothing

The remaining copies are 2.5% (sending) and 1.3% (receiving) of `distinct`. AWS-LC can encrypt and
decrypt from one buffer to another, which ring cannot. Commit `a5619af` does so for every full record
within a part or frame, and commit `c770748` has the prefetching.

| Option | Cipher | Copies | Transport code | Sum |
|-|-:|-:|-:|-:|
| AWS-LC, copy and work in place | 19.4 | 21.4 | 4.2 | 45.0 |
| Encrypt from the frame's part | 25.3 | 17.5 | 4.2 | 47.0 |
| Also decrypt into the frame's allocation | 27.2 | 14.9 | 4.2 | 46.3 |
| ring, copy and work in place | 34.3 | 22.5 | 2.8 | 59.6 |
| Prefetch 4 KiB of the next record's source or destination | 33.7 | 21.3 | 3.4 | 58.4 |
| Prefetch all 16 KiB | 33.8 | 18.8 | 5.7 | 58.3 |

Wrong guess: that the cipher's arithmetic would hide the cache misses. The cost of these copies is
evidently the misses, and whichever code touches the bytes first pays it. Prefetching may gain 0.5% of
the total, which is within the noise. Neither was kept.

## Socket options

In one tick of `distinct` with 6,000 actors, a node makes 38 writes, 38 reads and 34 polls, and sends
206 segments of which 27 carry no data. 55% of the writes are under 1 KiB (66% in `random`), 1.6% are
partial, no read fails, and a quarter of the polls return nothing. So the transport adds almost no
system call of its own, and their number is set by how often the node has something to send.

Commit `c770748` has each option behind an environment variable. The unit is as above, and each
group ran together.

| Option | Writes | Reads | Polls | Total | CPU time per vote, to the group's first row |
|-|-:|-:|-:|-:|-|
| The system's BBR | 31.7 | 14.4 | 12.5 | 259 | |
| Reno | 36.7 | 16.6 | 13.7 | 278 | 1.12, 1.21, 1.06, 1.00 |
| BBR | 32.5 | 15.3 | 11.5 | 256 | |
| CUBIC | 35.5 | 16.6 | 14.1 | 278 | 1.13, 1.13, 1.16, 1.00 |
| Reno, `TCP_NOTSENT_LOWAT` of 1 MiB | 36.5 | 16.7 | 13.5 | 274 | 1.24, 1.09, 1.13, 1.00 |
| Defaults | 30.4 | 14.3 | 10.6 | 251 | |
| `TCP_NOTSENT_LOWAT` of 16 MB | 29.7 | 14.3 | 10.6 | 250 | 1.00, 1.02, 0.99 |
| Fixed socket buffers of 2 MiB | 28.9 | 14.5 | 10.1 | 251 | 1.05, 0.96, 0.98 |
| Defaults | 32.8 | 15.1 | 12.0 | 261 | |
| Reads of 128 KiB | 32.6 | 14.5 | 12.1 | 261 | 1.08, 1.03, 1.02 |
| Writes of 128 KiB | 35.6 | 15.6 | 11.9 | 266 | 1.02, 1.01, 1.06 |
| BBR | 28.7 | 13.6 | 7.7 | | |
| BBR, `SO_RCVLOWAT` at the rest of a partial frame | 27.9 | 13.0 | 7.6 | | 0.88, 1.06, 1.22, 1.03 |
| CUBIC | 29.8 | 14.9 | 9.3 | | 1.08, 1.20, 1.27, 1.07 |
| CUBIC, `SO_RCVLOWAT` | 30.1 | 14.2 | 8.9 | | 1.07, 1.17, 1.18, 1.13 |

The last group saturated the disk, so its totals say nothing. No option was kept.

Wrong guess: that BBR's pacing is a cost for bursty flows. CUBIC and Reno cost about 8% more. With
the same number of packets, CUBIC made 24-40% more reads and 19-31% more polls, probably because the
receiver wakes for a frame's first segment. That explains only part of the difference. The transport
leaves the choice to the system: loopback cannot show what is right for a network, and an
unprivileged process may select only the algorithms that the administrator allows. On a system that
defaults to CUBIC, local benchmarks will probably be that much slower.

Clock readings in the transport are under 0.1% of `distinct`, and copies after partial writes 0.02%.

## Behavior that the code relies on

- **Short reads.** epoll(7) states that a short read has exhausted a stream socket, so no second
  read looks for `EAGAIN`. The exception is a FIN that arrived with the data: it causes no further
  event. That event carries `EPOLLRDHUP`, and such a socket is read to its end.
- **Write errors.** A peer may send a last frame, such as a rejection, and close. A failed write is
  therefore reported only after the socket has been read to its end.
- **Key refresh.** rustls sets a limit of 2^24 records for an AES-GCM key: at most 275 GB. The record
  layer sends a key update as the key's last record. Tests lower the limit and pass it dozens of
  times, with a silent peer, a sending one and plain rustls.
- **Timeouts.** mio rounds a nonzero timeout up to a millisecond, so a short one does not spin.
- **Clocks.** Certificates are verified against a constant time.

## What failed

The first limit on unfinished inbound handshakes evicted the oldest as soon as a 1,025th arrived.
A client that dialed 2,000 connections at once lost its first connection that way, and a restart of
a large cluster would do the same. Now new connections wait in the kernel's backlog until a
handshake ends or is 2 s old.
