# One node's hung storage failed every final checkpoint, and restores

- **Found by** a tester of the operator's tools and a design review, both models.
- **Symptom.** After one node's write of a checkpoint hung, `checkpoint --stop` failed for good, also into a healthy directory, and `status` was
  `healthy`. With one node's reads hung, `restore` timed out in each repetition, unless that node was listed first.
- **Cause.** One thread with an unbounded queue did the file I/O, the conversion of event-sourced states, the samples, and the two queries that
  every final checkpoint needs. A restore probed only the nodes that got extents to check, and fell back after an error but not after silence.
- **Fix.** Shared storage has its own thread and a bounded queue. Work that finds it full fails at once, so the client does it. After one job has
  taken 10 s, probes fail at once too, and `status` is `degraded` and names the node and the file. A restore probes every node, and reads the file
  itself after 20 s without a committed batch. Queries that load states have another thread, and a bound.
- **Not chosen.** Failing writes at once too: on slow storage, that would discard a cut that is making progress.
- **Cost.** One more thread for each node. The first checkpoint or restore that meets the hang still waits 20 s.
- **Tests.** The two tests of hanging storage in `test_checkpoint_storage.py`.
