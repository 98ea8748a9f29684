# A fork waits for direct writes

Supersedes the journal's row of `assumptions.md`, on this point.

## Problem

open(2) forbids `O_DIRECT` I/O from a private mapping while the process forks. The disk thread writes from the heap,
and handlers may fork. No corruption was observed; the mismatch was found by reading the manual page.

## Options

| Option | Result |
|-|-|
| A `MAP_SHARED` or `MADV_DONTFORK` write buffer | The first plan, and wrong. Entries of 16 KiB or more bypass that buffer, and are written from the heap. |
| That buffer, and a copy of every entry | Safe. It returns the 32 ns a vote that `direct-journal-writes.md` saved. |
| A `pthread_atfork` handler that waits for running writes | Chosen. It covers all memory, for one shared lock a write. |

A fork now waits for at most one write of each node in its process, and so for as long as a disk hangs.
`posix_spawn` and `vfork` copy no pages, run no handler and do not wait. The lock's cost was not measured.
