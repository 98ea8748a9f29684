# Event-sourced state

Figures are CPU microseconds for one module's step in `benchmarks/learning`, with `--handler batch` and four nodes on four cores of a
32-core virtual machine whose other cores were overloaded. MPI ran within a minute of each. Every run gave MPI's digest.

## Problem

A rank-one update changes all 64 KB of a module's weights, and 1.5 KB describe it. Recording the bytes cost 13 times MPI's CPU, of which
about 80% was copying, journaling and replicating them.

## The stored form

| Option | Verdict |
|-|-|
| A new operation in the record, which replicas apply | Not built. It changes the protocol, and replicas would run the function, which costs more than the bytes of the event. |
| A `TrackedBuffer` for the snapshot, and one for the events | Not built. The primary would hold one more copy of each, only to compare it. |
| **One region with the snapshot and then the events, of which the actor keeps no copy** | Chosen. Whenever the region must be written again, the live value gives a new snapshot. |

The region's capacity is fixed at a snapshot. A growing one would move the state's tail, and reallocate it on three replicas, in every step.

| Capacity, in values | 1 MB modules (MPI: 365-405) | Disk for one step | Peak memory for 160 MB of weights |
|-|-:|-:|-:|
| 1 | 900 | 200 KB | 2.9 GB |
| **2** | 803-819 | 138 KB | 3.4 GB |
| 4 | 777 | 95 KB | 4.6 GB |

These runs had the patch-log change below. The measured time of the events bounds a log too, so a load's time is proportional to the state for any function.
The first interval is shortened by a golden-ratio sequence, which staggers the snapshots.

## Checking the function

| Option | Verdict |
|-|-|
| Record events at once, and check afterwards | Rejected. A crash or a rollback before the first answer would strand every value of an impure function. |
| The backup loads its own image | Not built. It needs a peer message, and during probation both forms in the state. |
| **Record bytes until the replicas have loaded three samples, which a client inside the node sends as queries** | Chosen. A sample is a whole saved state, so the check is the real load, in either language. |

At first a mismatch stayed on the node that found it. But placement moves shards to any node, so a node now fails the samples of a function that it knows to differ.

A checkpoint's primary loads each such state and saves it without checks, which gives plain values. The client could not do that: it may lack the application.
A state that does not load keeps its events, because failing a job's last checkpoint would lose more.

## The event and its replay are one call

An independent test made 93 of 120 actors unloadable on the machine that had recorded them. The function ran once for a stack, and on a stack of one in a load, and the sign of
NaN + NaN depends on the position in NumPy's SIMD loop. `**`, `clip`, `fmax`, complex `*=` and strided `exp` differ so too. Samples cannot find a difference that depends on the data.

| Option | Verdict |
|-|-|
| Record bytes while a value is not finite | Rejected. It covers only NaN, and a model that diverges would cost 13 times MPI again. |
| A canonical NaN | Kept, for different CPUs. Alone it leaves the other operations. |
| **Call the function for each row, with the encoded event, on aligned memory** | Chosen. One function makes the event's call and the replay's, so the three kinds of samples are gone. |

A call for each row costs 6.4 µs for 4 KB, where its share of one call was 1.6 µs, and `apply` takes 11 µs with its checks. At 64 KB both take 21 µs, and at 1 MB the rows are
faster, 115 against 177 µs. The search for NaN takes 35 µs for 1 MB. With 2,000 modules of 4 KB, a development build then used 42.5 and 47.0 µs with events, and 41.4 and 44.1 µs with bytes,
which wrote four times as much to disk. The figures of the later sections precede this change.

The same test found that events ran with the actor's `set_flush_denormal`, and replays without it. Recording the actor's settings in each event was not built, because some cannot be
saved. Both now run with the script's settings and the default floating-point environment, which also holds in a client.

After a failed sample or a failed load for a checkpoint, the node saves its live actors with bytes, and the client takes the cut again.
A final checkpoint cannot do that: its pause allows no turn, and drops the object of each turn that it interrupts. So the client first has every node save its live values as bytes,
and keep doing so for 30 s. A live cut before the final one was not built: it doubles the time for every application, and misses an event between the two.
That request first ignored silent primaries, was not repeated after a lapsed pause, and gave up after a 10 s stall, so a long turn still lost its value.
Now each pause needs a recent answer of every primary. After a stall, and again in the pause, the nodes load the events of their live actors, and a failure refuses the stop.
Refusing every stall was rejected: a hung turn would prevent the checkpoint even if its events reproduce.

`torch.autocast` in the handler also reached an event and not its replay. Events now run with it disabled. Outside a node they get the script's settings too, which a `Simulation` lacked for `decimal`.

## Changes outside an event

PyTorch ignores NumPy's read-only flag, so Python computes a CRC-64 before an event, after it, and at the end of the turn. Without the last, a change
after the event would fail the next turn, whose retry would succeed without it. A pass runs at about 60 GB/s from the L2 cache with AVX-512: together 4% of a step
at 64 KB, and 11% at 1 MB. `mprotect` was not built: it would save at most half of that, and needs a signal handler in PyTorch's threads. Rust needs one pass for each save.

## Stacks

Copying the values into a stack and back took 14% of the profile. Now the rows of a stack that recurs become the values' memory.

| 1,500 modules of 64 KB, alternately (MPI: 38) | First | Second |
|-|-:|-:|
| Copying | 117 | 113 |
| Not copying | 100 | 96 |

A value does not move while a view of it exists, which would otherwise go stale silently.

## Results

| | seqmail | MPI | Ratio | Target |
|-|-:|-:|-:|-:|
| 1,500 modules of 64 KB | 96-100, later 115-126 at a load of 80 | 38, later 43 | 2.5-2.9 | 2 |
| 160 modules of 1 MB | 830-886 | 365 | 2.3-2.4 | 2 |
| 100 modules of 1 MB, which for MPI probably fit the L3 cache | 803 | 211 | 3.8 | 2 |

At 10 steps a second, 1,500 modules of 64 KB use 1.8 to 2.0 cores. The longest step was 0.27 and 0.36 s with a kill, and 1.97 s with a stop of 2 s before it.

**The target is missed.** At 64 KB the handler with its checksums is 40% of the profile, which is MPI's whole cost. The bytes of events and snapshots
are about 18%, and votes, reductions and the loop are the rest. So even free events would leave over 2 times MPI. At 1 MB the handler is 41%, checksums 11%, and the bytes 33%:
three replicas each take 30 KB for a step, and write half as much again, presumably in the journal's full copies.

A trial applied large patches directly on a standby, and kept a patch log's capacity between deltas (`image/state.rs`). It gave 819 and 803 against 830 and 886 at 1 MB,
and 119 and 116 against 115 and 126 at 64 KB. That is within the noise, and a shard without a standby would lose its short deltas, so it was dropped.

Memory is the other cost: 4 GB at its peak for 96 MB of weights. The three images with their capacity explain 0.9 GB, and their patch logs up to 0.5 GB. The rest was not traced.

## Wrong guesses

- Elementwise arithmetic was taken to give the same bits in any stack.
- An empty value got a region of no bytes, whose offset equalled the next one's, and the state did not load. The property test found it.
- A stack's time divided by its rows understates a replay, which makes one call for each.
