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
  does not pay for owning nonces, key refresh and record parsing.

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

## Behavior that the code relies on

- **Short reads.** epoll(7) states that a short read has exhausted a stream socket, so no second
  read looks for `EAGAIN`. The exception is a FIN that arrived with the data: it causes no further
  event. That event carries `EPOLLRDHUP`, and such a socket is read to its end.
- **Write errors.** A peer may send a last frame, such as a rejection, and close. A failed write is
  therefore reported only after the socket has been read to its end.
- **Key refresh.** rustls allows 2^24 records for an AES-GCM key: at most 275 GB. The unbuffered
  `encrypt` sends the key update itself. A test lowers the limit to 50 records and passes it dozens
  of times, with a silent peer and with a sending one.
- **Timeouts.** mio rounds a nonzero timeout up to a millisecond, so a short one does not spin.
- **Clocks.** Certificates are verified against a constant time.

## What failed

The first limit on unfinished inbound handshakes evicted the oldest as soon as a 1,025th arrived.
A client that dialed 2,000 connections at once lost its first connection that way, and a restart of
a large cluster would do the same. Now new connections wait in the kernel's backlog until a
handshake ends or is 2 s old.
