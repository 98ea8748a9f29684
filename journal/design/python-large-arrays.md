# Saving a large array that seldom changes

## Problem

Each save compared every array with its copy. A step of a small Hebbian module cost 48 µs, and 244 µs with one more
megabyte that no handler touched.

| Option | Why not, or why |
|-|-|
| Skip arrays that are flagged read-only | Users must set the flag, and a writeable view or base defeats it silently |
| A checksum instead of the copy | It still reads the array, so it gains at most half |
| `mprotect` and a `SIGSEGV` handler, as for globals | A system call that writes to the array fails. A global may not change, but a state may. |
| Soft-dirty bits | They can only be cleared for the whole process |
| **Asynchronous `userfaultfd` write protection, read with `PAGEMAP_SCAN`** | Chosen. The kernel resolves the faults itself, and one call returns the written pages and protects them again. |

## Design

Any doubt compares the whole array: an old kernel, a sandbox, shared or file memory, a host with a GPU, a moved array, and
pages that another actor's tracker has taken. An array of which over a quarter is written is not tracked for 8 to 2,048
saves, because a fault costs more than comparing its page. Absent pages count as written, since `MADV_DONTNEED` zeroes
a page without a write.

## Result

`python/benchmarks/save_state.py`: saving an actor with an unchanged array of 64 MB took 8 to 10 ms, and takes 8.3 µs.
