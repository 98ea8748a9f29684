> Partly superseded by [standby-catch-up](standby-catch-up.md).

# Large state

All figures are from one 32-core virtual machine with one disk, shared with other jobs at a load average
of 15 to 50. `bench` stands for `seqmail bench`, and every run quoted was verified.

## Problem

A module has about 1 MiB of state and changes a small part of it per tick. Encoding and comparing it at each
commit would read 15 GB/s per machine. The state should still be a plain `serde` struct.

## Finding the buffers

| Option | Outcome |
|-|-|
| A trait method that lists the buffers | Not built. Forgetting a field silently restores the full cost, and collections need code by hand. |
| Page protection or soft-dirty bits | Not built. 25 scattered words dirty 100 KiB of pages, and each costs a fault. |
| `Serialize` registers the buffer in a scoped thread-local | Chosen. It reaches every buffer that the encoding reaches. |

A buffer may be a temporary of its owner's `Serialize`, so the collector copies the dirty bytes at once and
keeps no pointer. The module has no `unsafe`.

**Identity.** Each save or load gets a process-wide id and stamps it on the buffers that it sees. A buffer's
dirty ranges are used only if its stamp is the actor's latest and no other buffer has claimed its region.
Everything else is written whole, so clones, swaps and moves between actors need no case of their own. A
property test applies such operations at random to two actors and reloads the patched bytes at each save.

**Layout.** Buffers come first and keep their offsets, so a varint that grows moves only the small tail. A new
buffer takes the smallest gap. Appending only at the end would be simpler, but two small buffers that are
replaced in turn would then force a rewrite of a large one.

**The reload check** gives unchanged buffers a slice of one shared, untouched zero mapping. Empty buffers would
fail a `Deserialize` that checks lengths, and zeroed allocations would cost the whole size.

## CPU per vote

`bench --nodes 4 --actors 1500 --duration 10`, alternately without and with
`--warmup 25 --state-bytes 1048576`. The disk had no room for more actors.

| Run | 256 B: votes per CPU-second | 1 MiB | Ratio |
|-|-:|-:|-:|
| 1 | 1,234,048 | 707,129 | 1.75 |
| 2 | 1,427,735 | 799,312 | 1.79 |
| 3 | 1,435,467 | 770,986 | 1.86 |

The windows are shorter than a journal cycle, so they include little or no checkpointing. Two of the three
1 MiB runs had refusals, 112 and 1,051 of 13 million votes; the report does not say when.

## Failover

The first run, with 1,000 such actors per node, stalled for 4.6 s after a kill. Four things contributed.

1. **The standby was still receiving the initial state.** The table calls it ready from the time when the
   shard was empty, and 1 GiB takes over 20 s at the repair rate. With 750 actors per node, the worst
   second's p99 was 2.8 s after a 15 s warm-up and 0.38 s after 50 s. `ShardStatus::standby_lag` now shows this.
2. **Routine deltas queued behind other shards' large transfers,** found by reading the code. A delta that is
   later than the patch log, 13 to 50 s here, is followed by one with whole states. Deltas of up to four parts
   now bypass the repair rate. A simulator scenario fails without the change; its gain on real processes was
   not measured by itself.
3. **Each moved state was copied twice.** The full copy for the new standby shared it, so loading it first
   triggered a copy-on-write, under the node's lock. A new primary now postpones a long transfer by one standby
   interval. After `pause`, the stall fell from 3,162 and 2,712 ms to 1,562 and 1,311 ms. After `kill` it
   went from 352 to 333 ms.
4. **The kernel.** A killed 5 GB process on 4 KiB pages was replaced only after 0.8 s, presumably because Linux
   frees its memory before it closes its sockets. And about three quarters of the CPU samples during the stall
   after `pause` were the kernel clearing pages, which is slow in this virtual machine.

The figures in item 3 are from the command above with `--fault`; 256-byte states stall 1,192 ms after `pause`.
A successor there loads 125 MiB. The stall grows with that amount, so 1,500 such actors on a node need
their shards spread over more successors, or will take longer.

`bench --nodes 4 --actors 8 --fan-out 4 --state-bytes 67108864 --large-bytes 16777216 --warmup 8
--duration 8 --fault kill@3` stalled for 396 ms.

## Large messages

`bench --actors 3000 --duration 10`, without and with `--large-bytes 16777216`, one such vote a second:

| Small votes (ms) | p50 | p99 | p99.99 | Maximum |
|-|-:|-:|-:|-:|
| Alone | 12 | 34 | 36 | 36 |
| Beside large ones | 12 | 34 | 109 | 189 |

A large message still delays what shares its shard's record or its lane, since neither is interleaved.
