# Large messages to many shards of a node exceeded the frame limit

- **Found by** a model that tested the data path.
- **Symptom.** Twenty messages of 16 MiB to the shards of one node broke their link for 7 s, until the healthy receiver was evicted.
- **Cause.** A data message had a section for every ready lane, and only each section was limited. The sender closed the connection
  without a log line, and built the same frame again.
- **Fix.** A data message takes no further lane from 32 MiB, and the other lanes go first in the next. An oversized frame is logged.
- **Cost.** A multicast's payload can be sent once more for each 32 MiB.
- **Test.** `largest_messages_to_many_shards_of_a_node_fit_frames` in `outbox/tests.rs`.
