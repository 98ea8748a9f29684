# A live client lost a few small replies when its shard's inbox was full

**Found by** a model that tested the new reply mailbox, which had caused it.

**Cause.** Replies were discarded once their mailbox had held a sender for 10 s without a client. In a full inbox, a disconnected client's second reply is held.

**Fix.** The mailbox must also have reached its own limit.

**Cost.** While other backlogs fill the inbox, replies to a client that has died without closing hold back their senders, as any message to an absent client does.

**Test.** `test_few_replies_in_a_full_inbox_wait_for_their_client`.
