# What a learning model's step and memory cost

Continues [python-stacks](python-stacks.md) and [event-sourced-state](event-sourced-state.md). Times are CPU microseconds for one module's step in
`benchmarks/learning --handler batch`, with four nodes on four reserved cores of a 32-core virtual machine at a load average of 55 to 90. Equal runs differ by up
to 30%, and MPI's 4 KB step took from 3.3 to 9.3. Memory is the peak of all four nodes. Every digest equals MPI's.

## Problem

The targets are 2.5 times MPI at 4 KB, and 2 at 64 KB and 1 MB. All three were missed, and 96 MB of weights took 4 GB.

## Where 40 µs go at 4 KB

Each row also omits the parts above it. One run each.

| The model | µs | The part costs |
|-|-:|-:|
| Whole | about 40 | |
| Without the sensor | 37.6 | 2 |
| Without the reduction | 33.8 | 4 |
| Without rewiring one edge in 20 steps | 28.2 | 6 |
| Without the update of the weights | 16.2 | 12 |
| Rust's `lock-step`, which has only the 25 votes | 9.2 | 7 for the prediction, the stack and the save |

The target allows about 13, of which the votes alone take 9. No function of seqmail's exceeds 3% of the profile, and `memmove` has 10%.

At 64 KB, of 98: NumPy, BLAS and the interpreter 34, checksums and the search for NaN 7, other work of the worker thread 27, the I/O thread 25 and the disk thread 4.

## Memory

A temporary allocator recorded a backtrace for each buffer. At 64 KB, a node's heap peaked at 716 MB:

| Holder | MB | Cause |
|-|-:|-|
| Received records and deltas | 299 | An outbox chunk of 16 KB was a slice of its update of 0.2 to 5 MB, and lanes stay unacknowledged until the sensor's votes are parked |
| Three images | 227 | By design |
| Parked votes | 42, and 145 at 4 KB | A copy of each 200-byte frame for each recipient, on three replicas |
| Patch logs | 27 | They had been the suspect |
| The weights | 24 | |

## Changes

| Change | Gain |
|-|-|
| A replica copies a chunk that is under a quarter of its update, and step actors share a parked vote | 4.1 to 2.8 GB at 64 KB, mostly by the first. 3.6 to 1.3 GB for 3,000 modules of 4 KB in 700 steps, mostly by the second. They were not measured apart. |
| A computing Python batch is no stall for 64 ms | Two threads had alternated on each node, and each batch had allocated its buffers again. `realloc` fell from 0.58 to 0.18 µs at 4 KB. With the next row, 80-83 to 68-75 at 64 KB in one pair of runs, and no gain at 4 KB or 1 MB. |
| A patch log keeps its capacity between deltas | No time that could be measured apart. With the previous row it costs 1 to 10% more memory. |
| The floating-point mode is tested by three additions, and saved only if it differs | 0.4 µs |
| The search for NaN compares two vectors at once | 2.0 to 1.5 µs at 64 KB. At 1 MB it is bound by memory, and stays at 35. |
| A status poll stops after the first vote of the only backlog | 0.24 to 0.09 µs |

| Not built | Why |
|-|-|
| One call of the event function for a stack, with a replay in a stack of the recorded shape if the checksum differs | It would save about 7 µs at 4 KB, which is still 6 times MPI. A function that seldom mixes rows would then lose its values. |
| A native rank-one update | It would replace the benchmark's arithmetic on one side only |
| A bound on a relay's lead in steps | The sensor costs about 2 µs, where 10 had been the guess. A turn also sends hundreds of frames at once. |

## Results

Alternated runs. The new build also has the changes of the core from the same hours.

| Modules | Before | After | MPI | Ratio | Target | Memory in GiB |
|-|-:|-:|-:|-:|-:|-:|
| 6,000 of 4 KB | 46-50, once 65 | 42-47 | 4.9-6.1 | 7.7-9.2 | 2.5 | 2.4 to 2.1 |
| 1,500 of 64 KB | 103-117 | 100-112 | 32-44 | 2.6-3.2 | 2 | 3.8 to 2.9 |
| 200 of 1 MB | 864-941 | 840-871 | 363-397 | 2.1-2.4 | 2 | 3.8 to 4.0 |

**All three targets are still missed, and the gain in time, up to 10%, is within the noise.** At 64 KB the handler and the replicated bytes are each spread over ten or more sites.
An event is copied nine times on its primary before it is part of the image. The next design would record it once, in the open record, and let the patch log refer to that.

At 10 steps a second, 1,500 modules of 64 KB use 1.7 to 1.8 cores, and the longest step with a kill was 0.33 and 0.49 s.
The same model gave MPI's digest after 300 steps with a kill, a wipe, a restart of all nodes, and a restore from four nodes onto three.
