# Journal writes without a copy, and the backup's apply

Figures are CPU nanoseconds a vote, from `perf record -a` on the busy 32-vCPU Zen 5, with the versions running at the
same time. A `distinct` vote costs about 1,470 there, and a `random` vote 570.

## Problem

The disk thread checksummed every entry and copied it into an aligned buffer: 98 ns of a `distinct` vote, where the
reference mesh spends about 55 on the same bytes.

Wrong guess: that wake-ups were larger still. `perf record -p` showed `finish_task_switch` at 98 ns, but it programs a
timer at each context switch, which leaves the virtual machine. With `-a` that function has 8 ns.

## Padded fragments

Direct I/O takes any buffers whose addresses and lengths are multiples of the sector size. So a fragment of 16 KiB or
more gets 512 bytes of padding, divided before and after it so that its longest part has the same alignment in the file
as in memory. Only its partial first and last sectors are copied, and one `pwritev` writes the batch.

| | Disk thread in user space | `pwrite` or `pwritev` | Disk bytes |
|-|-:|-:|-:|
| Copy | 98.5 | 26.8 | 496.5 |
| Padded fragments | 66.5 | 27.0 | 497.0 |

- The total padding is fixed, so the core's layout depends on no address and the simulator stays deterministic.
- The padding surrounds the whole entry. Aligning each part would make recovery copy every record to join it.
- Padding to 4,096 bytes would suit every disk, and add about 3% to the bytes of `random`. A disk with larger sectors
  refuses the first such write with `EINVAL`, and the node then copies as before.

## The checksum

Wrong guess: that a record is still in the cache when it is appended. Its checksum took 45 ns there and 48 on the disk
thread. A node seals all its records after all its turns, and reads several frames before it handles one.

## The backup's apply

Applying records and deltas was 21 ns of `random`.

| Option | Apply | Of which copies of patches | Kept |
|-|-:|-:|-|
| As each record arrives | 21.4; 23.8 | 5.8; 5.2 | |
| Up to 16 records or 2 MiB together (the commit "Apply a backup's records in bulk") | 26.3 | 10.8 | No |
| As each arrives, with the record prefetched 3 KiB ahead | 19.2 against 23.8 | 1.2 | Yes |
| In bulk, with the same prefetch | 20.9 against 23.8 | 1.9 | No |

Wrong guess: that the misses on the actors dominate. They were prefetched already, and a deferred record is itself
cold. What remains is decoding and counting. Never applying would need a delta for the backup's checkpoints, which costs
about two thirds of what it saves, and was not built.

## Monitoring

`Node::get_status` was 9 ns of `random`, and nine tenths of that answered the benchmark's own ten polls a second. The
benchmark now polls once a second unless it times a recovery. That is no gain for users.
