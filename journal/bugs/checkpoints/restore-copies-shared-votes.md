# A restore gave each recipient its own copy of a parked multicast

- **Found by** two models, which tested the witness and voting.
- **Symptom.** Step actors without voters held 1.9 MiB of multicast votes. The checkpoint had 898 MiB, each restored node used 1,290 MiB, and the
  model stopped for good. A resumed launch stopped in the same way.
- **Cause.** A parked record had one delivery, so the snapshot repeated the payload for each recipient, and the import stored every copy. The bounds
  for grown queues count stored bytes, and were exceeded at once. The bound for confirmed cycles uses the same count.
- **Fix.** A parked record has a list of deliveries (record 6 of file version 3). The restore divides the list by new shard, and each part becomes one chunk.
  Files of versions 1 and 2 have the copies in a row, so a message of 1 KiB or more joins an equal one directly before it in its shard.
  Neither step moves a delivery, so each mailbox keeps its order. A repeated import skips deliveries instead of whole records, and so does not depend on how they are grouped.
- **Cost.** The restore compares each large parked payload with its predecessor.
- **Second fix.** With another number of nodes, a shard still had one copy for each former shard. The importing primary now adds the deliveries to an earlier chunk with an equal message
  (`image/import.rs`), if that follows the recipients' earlier ones. Former shards park votes in different orders, so votes keep only each voter's order, which is all that a step reads.
  Other messages keep their mailbox's order, and stay separate copies where that differs. So do those after a failover during the restore.
- **Its tests.** `restore_onto_fewer_shards_stores_a_parked_multicast_once` and `restore_shares_the_votes_that_former_shards_have_parked_in_different_orders`.
- **Tests.** `parked_multicast_stays_shared_through_checkpoints_and_restores`, `restore_shares_the_copies_that_earlier_versions_wrote` and
  `restore_keeps_the_order_of_each_mailbox` in `checkpoint/import/tests.rs`.
