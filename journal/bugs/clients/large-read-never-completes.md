# A node disconnected a client that read large states

- **Found by** a model that tested clients.
- **Symptom.** `read_many` of eight states of 80 MB on one node timed out, while the node closed the connection several times a second.
- **Cause.** The node answered all requests at once, and closed a connection on any frame that arrived while 512 MiB were unsent.
  The client's own poll for a table was such a frame.
- **Fix.** `node/client_pacing.rs` defers a connection's requests, in order, while its unsent responses and this tick's copies exceed
  32 MiB. Only 64 MiB of deferred requests close it.
- **Rejected.** A retry response lets a long read starve a short one. Counting the responses that wait for a commit lets one stopped
  shard block the reads of all others.
- **Cost.** One connection reads at most one large state, or 32 MiB, in 50 ms.
- **Test.** `node/client_pacing/tests.rs`. Concurrent reads on in-process nodes, in `seqmail/tests/large_data.rs`, use the queue but did not
  show the bug, even with 768 MiB.
