# A discarded turn runs on beside the actor's next turn (open)

**Found by** a model that tested the core.

**Symptom.** A turn blocks, its shard moves away and returns, and the node runs the actor's next turn while the first is still in its handler.

**Cause.** A thread cannot be stopped, and a shard that starts knows nothing of its predecessor's turns.

**Why it stays.** No fix was built, because each one breaks another promise:

- A handler may block for any time. If the returned shard waited for the old turn, one hung call would stop its actor on that node for good, although another node has long committed that message.
  With a timeout, the turns overlap as before.
- The same overlap exists across machines, between a node that is paused or cut off and its successor. To exclude that, a failover would have to wait for the failed node.

So a handler's direct side effects need their own fence in any case. The old turn has its own copy of the actor, and the test shows that it changes neither the state nor the replies.

**Test.** The expected failure `returned_shard_waits_for_its_discarded_turn`.
