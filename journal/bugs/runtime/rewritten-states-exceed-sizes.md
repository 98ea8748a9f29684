# States that change everywhere took 8 times a node's share in memory, and 13 times on disk

**Found by** a tester of the area `limits`, which was a model. The manual says 6 and 9.

| Cause | Fix |
|-|-|
| All of a node's shards sent whole deltas at once. The primary shares those states, and the standby stages them: two more copies. | A node sends one large delta at a time (`replication/large_deltas.rs`). A silent standby keeps the permit only for the delta's time at the repair rate. |
| A Python actor kept a copy of each array for comparison: a fifth copy. | After two saves that have changed all of a sample, only the sample is kept (`rewrite_detector.rs`). |
| Freed buffers of 1 to 16 MiB did not fit into each other's blocks, and stayed resident for 10 s. | Above 256 MiB, a thread purges the allocator at each new peak. |
| Truncation began at the limit, and the journal grew by twice the states while all shards were copied. | It begins once any pin would otherwise pass three quarters of the limit. |
| A checkpoint matched at most 4 MiB of a burst of records, and an arriving copy counted as live beside the one that it replaces. | The rest of a burst is matched later, and the copy counts once. |

Three Python nodes with 1 MiB arrays, on a loaded host, once each. The figures include the interpreter and the fixed buffers, of about 200 MiB.

| Build, with those above it | Memory at a share of 200 MiB | At 400 MiB | Journal at 200 MiB |
|-|-:|-:|-:|
| Before | 8.3 | | 13.2 |
| One delta at a time, and earlier truncation | 7.3 | 6.7 | 10.3 |
| Bursts are matched | 7.1 | 6.7 | 9.4 |
| No copy for comparison | 6.2 to 6.6 | 5.8 | 8.5 to 9.7 |
| The same with `handle_steps` | 7.5 | 7.2 | |
| With the purge | 6.7 | | |
| The last build, with `handle_step` and the final margin for truncation | 6.3 | | 7.8 |

**Failed.** Counting a pin's own checkpoint toward its deadline made an idle journal with one large shard copy it forever. A purge every 250 ms, with a margin of 64 MiB, gained 3%.

**Cost.** A shard's standby lag was 2.5 to 6 s in that run, against 2.5 to 4. With large states, checkpoints add up to 44% to the journal's writes, where they added 33%. The first sparse
Python save after two whole ones records the whole array.

**Not gained.** The learning benchmark's four nodes still peak at 2.6 GiB for 96 MB of event-sourced weights. Its free blocks are smaller than a huge page, which a purge keeps.
`MIMALLOC_PURGE_DELAY=0` gave 2.2 GiB, and in one of two runs 25% more CPU time.

**Tests.** `node_sends_one_large_delta_at_a_time`, `silent_standby_does_not_stop_the_large_deltas_of_other_shards`, `journal_of_rewritten_states_holds_three_times_their_size`,
`test_rewritten_array_has_no_copy_for_comparison` and `free_memory_is_purged_at_a_new_peak_and_kept_below_it`.
