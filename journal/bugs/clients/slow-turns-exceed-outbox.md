# Concurrent slow turns each got the whole room of their outbox

**Found by** a model that tested flow control. In the simulator, 16 turns took an outbox of 16 KiB to 227 KiB.

**Cause.** A turn is admitted against the room at its start.

**Fix.** `shard/outbox_excess.rs`. Once turns that started with room have added the limit again to a full outbox, further ones are undone, and run again without room.
The actor that was undone first is exempt once, so that the slowest does not starve.

**Rejected, untested.** A counter that running turns share costs an atomic operation for each send, and cannot refuse a paced turn. Undoing every turn that ends without room would never let a slow turn commit beside a fast sender.

**Failed attempt.** An exemption for whichever actor is first in the queue. Turns that end in their order were then all exempt.

**Cost.** Such a turn runs twice, with its direct side effects.

**Test.** `concurrent_slow_turns_do_not_each_get_the_whole_outbox`.
