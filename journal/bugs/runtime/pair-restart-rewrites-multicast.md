# Restarted pairs journaled a parked multicast once for each recipient

- **Found by** a model that tested parked messages.
- **Symptom.** 300 actors had parked a multicast of 1 MiB. After its sender had closed the idle pairs, a multicast of 1 byte wrote 624 MiB.
- **Cause.** The restart of a pair renumbers its parked messages. That was done for one mailbox at a time, and each rewrote the whole shared chunk.
- **Fix.** The shifts of all mailboxes are collected first, and each chunk is rewritten once in a pass.
- **Second fix.** Restarts in separate passes each still journaled the chunk. Operation 24 replaces only its directory, in records and in a standby's delta. It is idempotent, since a delta may repeat it.
- **Cost.** Each replica still copies the chunk in memory. A chunk has 16 more bytes.
- **Tests.** `pairs_that_restart_together_rewrite_a_parked_multicast_once` and `pairs_that_restart_separately_rewrite_a_parked_multicast_once` in `scenarios/isolation.rs`.
