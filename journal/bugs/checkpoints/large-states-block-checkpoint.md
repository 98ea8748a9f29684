# Large states in several shards of a node made every checkpoint fail

- **Found by** a model that tested clients.
- **Symptom.** With eight states of 100 MB on one node, `checkpoint` reported a lost node in each of 17 attempts.
- **Cause.** After a small part the client asked for 16 at once, and the node [closed the connection](../clients/large-read-never-completes.md).
- **Fix and cost.** Those of that bug. The same queue takes the snapshots of shards with over 16,000 actors in separate passes of
  the event loop, so that heartbeats continue between them.
- **Test.** `node/client_pacing/tests.rs` covers the shared queue.
