> Partly superseded by [direct-journal-writes](direct-journal-writes.md).

# The journal's format and write path

## Problem

Every commit waits for this write. A node writes up to 400 MB/s, in entries of 30 bytes to 200 MiB,
and the journal is truncated all the time. Recovery must tell a torn write, which is normal, from
corruption of acknowledged data, which must never be truncated silently.

## Decisions

**One outstanding write, in whole blocks.** Only the newest batch can then be torn, so any other
invalid batch is damage. Several outstanding writes would make every invalid batch among them
ambiguous. Appending to a partly filled block would put durable data at risk. The cost is 4 KiB for
the smallest commit; under load, entries queue during the write and share the next one.

**Every block is examined for a header.** Following lengths from the start of a file makes a
destroyed header look like the end of the log. Only the bodies from the release mark onward are
checksummed, so the scan is cheap: 16-19 ms for 256 MiB of 10,000-byte entries.

**The release mark is in the batch header.** A checkpoint and the release of what it replaces become
durable in the same write, with no superblock and no second fsync.

**The header names its node, segment and block.** The first plan was to seed the checksum with the
node id. That hides headers inside entries, but makes another node's file look like a free segment,
so a node would recover a shorter journal without an error. Explicit fields do both jobs.

**A torn batch keeps its space.** The first plan was to overwrite it. But take a crash that stores
only the header of batch `n`. Recovery drops `n`, and the node writes a new `n` there with mostly the
same bytes, such as a repeated transfer. A second crash stores all but the new header. The old `n`
is now complete, and entries that the node had dropped return. With the overwrite put back,
`a_second_torn_write_does_not_complete_a_dropped_batch` fails.

**The identity file counts the segments.** Nothing in the remaining files shows that the file with
the head was deleted. Every missing or truncated file is damage, even one that held only released
batches: proving that takes more state, and the node only has to copy its shards again.

**A journal's directory is named after the node id.** Quarantine is then one rename of the identity
file. Moving the journal and changing the id in two steps would have a state in between with the old
id and no data.

## Measurements

A 32-core EPYC virtual machine with ext4 (no file system journal) on a virtio disk, shared with
compilers at a load average of up to 11. Ranges are over three runs, from temporary loops that are
not in the repository.

### Preparing segments ahead: not built

The guess was that the first pass over a `fallocate`d file, whose extents are unwritten, would be
slow enough to need a second thread that writes zeros ahead. Median `O_DIRECT` write plus
`fdatasync` in a 32 MiB file, in ms, from Python on an almost idle machine:

| Write | `fallocate`, first pass | Same file, second pass | Written in advance, first pass |
|-|-|-|-|
| 4 KiB | 0.18-0.25 | 0.11-0.12 | 0.11-0.13 |
| 64 KiB | 0.21-0.29 | 0.12-0.18 | 0.15-0.18 |
| 1 MiB | 0.45-0.60 | 0.44-0.47 | 0.41-1.03 |
| 4 MiB | 1.9-2.9 | 1.4-3.2 | 1.7-2.9 |
| Creating the file | 0.3-2.1 | | 14-25 |

The first pass costs about 0.1 ms a commit, and only until the journal has reached its size. Writing
ahead would double the disk traffic in that period. Creating a segment on the commit path, with the
identity update and four fsyncs, takes 1.5-2.2 ms (4-13 ms in the run on a busy disk). A file system
with a journal must commit it for each extent conversion; measure again there if the first seconds
of a new node are slow.

### The whole path

From `append` to `handle_synced` through the disk thread, at `opt-level = 2` with assertions:

| Commit | First pass, median ms | Recycled, median ms | Recycled, p99 ms | Recycled, MB/s |
|-|-|-|-|-|
| 200 bytes | 0.34-0.46 | 0.27-0.29 | 0.5-1.7 | |
| 64,000 bytes | 0.41-0.61 | 0.31-0.45 | 0.7-3.0 | 102-188 |
| 100 x 10,000 bytes | 0.90-1.50 | 0.77-1.67 | 1.5-8.8 | 411-1,230 |
| 200 MiB (one sample a run) | 207-346 | 169-473 | | 444-1,242 |

The event loop spends 50-64 ns an entry, at 30 and at 10,000 bytes. The copy and checksum take
0.08-0.09 ns a byte on the disk thread, which is under 4% of a core at 400 MB/s.

Reading nine segments (288 MiB) at start takes 330-640 ms. Reassembling a 200 MiB entry takes
180-290 ms more. An entry inside one batch is not copied.

## The high-water mark

Zeroing the last 50 batches left a valid, shorter journal: neither recovery nor `journal verify` reported it.
A 24-byte file beside the segments now names the last durable batch. It is written only after that batch's
`fdatasync`, so every version of it that can reach the disk is true, and an invalid one is ignored.

The guess was that a buffered write after every batch would cost 2 microseconds and not matter. On ext4 it
cost about 20, with cold caches and an update of the inode's time. Share of the CPU samples outside the client
thread (`perf record`) in `seqmail bench --profile random --nodes 4 --actors 6000 --duration 15`, where a
node uses 0.22 cores, on a loaded host:

| Written | Fsynced | Writes | Fsync thread |
|-|-|-|-|
| After every batch | Every second | About 0.4%, inferred from the difference to the next row | 0.16-0.17% |
| After 40 ms or 32 batches | Every 2 s | 0.15-0.20% | 0.07-0.08% |
| **After 32 batches, and by the fsync thread** | Every 2 s | 0.01-0.03% | 0.07-0.12% |

With `--profile skewed` the chosen design takes 0.04% in all. A store to a mapped page would keep the mark exact at
no cost. It was not built, because a full copy-on-write file system would then end the process with `SIGBUS`.

## Limits

- A 200 MiB entry delays the entries behind it for as long as it takes to write.
- Recovery reads all files into memory, released ones included. `../bugs/runtime/journal-files-kept.md` has their bound.
- Corruption of a last batch that the high-water mark does not cover looks like a torn write.
  `stale-disks.md` says what can tell them apart.
