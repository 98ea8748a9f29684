# A discarded turn ran on beside the actor's next turn

**Found by** a model that tested the core.

**Symptom.** A turn blocks, its shard moves away and returns, and the node runs the actor's next turn while the first is still in its handler.

**Cause.** A thread cannot be stopped, and a shard that starts knows nothing of its predecessor's turns.

**Fix.** A node keeps the actors that a stopped primary was running (`node/discarded_turns.rs`). In a later primary they count as running until the old turn returns.

**Wrong guess.** That waiting breaks a promise, because one hung call then stops its actor although another node has committed that message. The same call stops the
actor if its shard never moves, and `status` names it in the same way. A move frees it, since moves do not wait for such a turn.

**Limit.** A failover cannot wait for a node that is paused or cut off, so turns on two nodes can overlap. A call with several turns is abandoned after `timeouts.batch_call`,
discarded or not, or one hung actor would stop the others.

**Cost.** A stopping primary visits its actors once more.

**Tests.** `returned_shard_waits_for_its_discarded_turn` and `discarded_batch_is_abandoned_like_any_other`.
