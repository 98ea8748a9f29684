# Hung turns took all of a node's threads

- **Found by** a model that measured the handler threads.
- **Symptom.** A node with 511 hung turns ran no other. By the code, 448 already stopped every actor whose turns take over 4 ms.
- **Cause.** Hung turns counted toward both limits, which were below a machine's 1,500 actors.
- **Fix.** A turn no longer counts toward the 448 after 2 s, and a node may have 2,048 threads.
- **Rejected.** Moving the node's shards would hang the next node on the same actors. Unlimited threads would end in the out-of-memory killer.
- **Cost.** The memory of up to 2,048 threads, and 256 KiB of turn markers instead of 64.
- **Open.** A thread cannot be taken from its handler, so 2,047 hung turns still stop a node.
- **Tests.** `quick_and_slow_turns_run_beside_1500_hung_ones` in `node/scheduler.rs`, and the expected failure after it.
