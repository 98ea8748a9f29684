# Resident memory grew with the longest stall

**Found by** a model, in runs of `steady_memory`.

**Symptom.** A node went from 96 to 114 MiB and stayed there, while its live heap grew by less than 1 MiB.

**Cause.** Each purge kept the reserve and four spare blocks of 8 MiB, but only the reserve had been touched. The spare blocks kept every page
that a backlog touched later.

**Fix.** A purge makes all the blocks that it keeps resident, and keeps no more spare blocks than the reserve has. A node that reached 130 MiB
was back at 98 MiB a minute later. `../../design/steady-memory.md` has what is still not shown.

**Cost.** About 5 MiB more from the first minute in that workload, and up to 32 MiB on a node with a large reserve.

**Test.** `purge_returns_the_memory_of_a_backlog` in `crates/seqmail-cli/src/allocator.rs`.
