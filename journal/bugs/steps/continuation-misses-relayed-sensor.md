# Equal continuations differed if a sensor fed the model through relays

**Found by** a model that tested pauses.

**Symptom.** Three equal commands applied a gain at the frames 1,011, 944 and 1,121. The checkpoint was at frame 11.

**Cause.** The restore found relays by the checkpoint's queues, which are empty while the model keeps up. The sensor was not held, and ran until flow control blocked it.

**Fix.** If any voter type has no steps, a restore outside a pause holds every retry to an actor without steps. Following the checkpoint's pairs was rejected, because idle pairs are reclaimed.

**Cost.** A dispatcher that was forwarding a message to actors without steps at the checkpoint continues after the hold, and no longer within it.

**Test.** `test_continuation_holds_a_sensor_whose_relays_have_no_queue` in `python/tests/test_held_senders.py`.
