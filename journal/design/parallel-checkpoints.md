# Parallel checkpoints, and an export's memory

Supersedes the first item under "Limits" in [checkpoints](checkpoints.md).

## Problem

Every byte of a checkpoint and a restore passed through one process. At 0.6 GB/s, 300,000 states of 1 MB would take over eight minutes.

## Options

| Option | Verdict |
|-|-|
| A file for each node, and a manifest | Not built. Users copy and link the one file, and publishing would span many names. |
| One file, with a range for each shard | Not built. It needs each shard's encoded size first, which is a second pass. |
| One file, with extents that the client reserves on demand | Chosen. Publishing is the same rename, and a small checkpoint keeps its bytes. |

It costs two round trips through the client for each 8 MiB, which a node's eight shards overlap. A file system that does not stripe a file limits it to one server.

| Hazard | Rule |
|-|-|
| A node sees no file, or another one | It never creates the file, and checks the manifest's random id. Otherwise the client reads that shard. |
| A paused node writes after its cut has failed | Each cut has a new inode. |
| Two NFS clients write one page | Extents are aligned to 64 KiB. |
| A file system uploads the whole file for each writer | The client reads each extent's last checksum before it publishes, and otherwise writes the file itself. |
| One node's write fails or hangs | A new cut, without extents. A real error then reaches the caller from its own write. |

An extent keeps its large states after its records, with their own checksum. The restoring client reads only the records, for the validation, the audit and the item numbers.
Hash and graph placement both map a new shard to a few adjacent old ones, so each primary reads little more than its own data. The nodes verify the states before the cluster is
created, so a damaged file still changes nothing.

## Results

A lock-step run of 1 MiB states at 10 steps a second on 8 local nodes, at a load average of 50 to 130. `dd` wrote 2 GiB to the same disk, with direct I/O, before each checkpoint.
The versions did not run alternately.

| | `dd` | Checkpoint | Worst second's p99 vote, normally 0.12 s | Restore on 6 nodes |
|-|-|-|-|-|
| 2 GiB, journals on tmpfs, before | 3.2 / 3.2 / 2.7 s | 8.4 / 5.5 / 4.6 s | 0.38 s | 12.0 s |
| 2 GiB, journals on tmpfs | 2.7 / 3.2 / 3.1 s | 3.3 / 3.2 / 2.1 s | 0.15 s | 4.2 s |
| 1 GiB, journals on that disk | 3.6 / 3.2 / 3.2 s | 2.0 / 1.8 / 2.0 s | 0.27 s; the longest stall was 0.34 s | 4.6 s |

Buffered writes with one `fdatasync` for each extent reach the disk's rate, so direct I/O was not tried. No network file system was tested.

The client still reads all pair counters twice in a restore, so that part grows with the number of actors.

## Export

An array became a Python list and then one JSON value for each element. One of 1,024 elements or more, or such a `TrackedBuffer`, now stays Base64 text until its column is filled.
The export of a 32 MiB `uint8` array peaks at 400 MiB, and of the same bytes as `int64` at 238 MiB. Before, 64 MB took 3,160 MiB.

The Parquet writer takes a row only whole, with 4 bytes for each small integer and 4 for its levels. Less would need our own page encoder.
A table with a row over 16 MiB delta-encodes its integer lists, which was not measured by itself.
