# Restarted pairs journaled a parked multicast once for each recipient

- **Found by** a model that tested parked messages.
- **Symptom.** 300 actors had parked a multicast of 1 MiB. After its sender had closed the idle pairs, a multicast of 1 byte wrote 624 MiB.
- **Cause.** The restart of a pair renumbers its parked messages. That was done for one mailbox at a time, and each rewrote the whole shared chunk.
- **Fix.** The shifts of all mailboxes are collected first, and each chunk is rewritten once in a pass.
- **Cost.** None.
- **Open.** Restarts in separate passes each rewrite the chunk. Avoiding that needs a journal entry for the shift alone, which is a format change.
  `pairs_that_restart_separately_rewrite_a_parked_multicast_once` is an expected failure.
- **Test.** `pairs_that_restart_together_rewrite_a_parked_multicast_once` in `scenarios/isolation.rs`.
