# A live client lost a few small replies when its shard's inbox was full

**Found by** a model that tested the new reply mailbox, which had caused it.

**Cause.** Replies were discarded once their mailbox had held a sender for 10 s without a client. In a full inbox, a disconnected client's second reply is held.

**Failed attempt.** Requiring the mailbox's own limit. Senders resume only at half of it, so a client that died in between blocked them for good. Another model found that.

**Fix.** The mailbox must also hold the 4 MiB below which a connected client's senders resume.

**Cost.** While other backlogs fill the inbox, replies to a client that has died without closing hold back their senders, as any message to an absent client does.

**Tests.** `test_few_replies_in_a_full_inbox_wait_for_their_client` and `test_client_that_dies_after_some_replies_does_not_block_their_sender`.
