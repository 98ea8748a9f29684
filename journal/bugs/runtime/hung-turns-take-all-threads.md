# Hung turns took all of a node's threads

- **Found by** a model that measured the handler threads.
- **Symptom.** A node with 511 hung turns ran no other. By the code, 448 already stopped every actor whose turns take over 4 ms.
- **Cause.** Hung turns counted toward both limits, which were below a machine's 1,500 actors.
- **Fix.** A turn no longer counts toward the 448 after 2 s, and a node may have 2,048 threads.
- **Rejected.** Moving the node's shards would hang the next node on the same actors. Unlimited threads would end in the out-of-memory killer.
- **Cost.** The memory of up to 2,048 threads, and 256 KiB of turn markers instead of 64.
- **Second fix.** More hung turns of one type still stopped every other type. A type now gets at most 16 threads for each free one (`node/thread_quotas.rs`).
  With 2,048 threads that was 1,867 for the first type, below the documented 2,047, as a reviewing model found. A node now has up to 2,304, which gives the first 2,108, and 288 KiB of turn markers.
- **Limit.** A thread cannot be taken from its handler, so some bound must exist, and nothing shows beforehand whether another turn of that type would hang. Its healthy actors wait too.
- **Tests.** `quick_and_slow_turns_run_beside_1500_hung_ones` and `healthy_actor_runs_beside_2047_hung_turns_of_its_type` in `node/scheduler.rs`, and `other_types_run_beside_more_hung_turns_than_threads`.
