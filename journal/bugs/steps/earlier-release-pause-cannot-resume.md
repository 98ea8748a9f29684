# A pause of the previous release failed each resumption

**Found by** a model that tested pauses.

**Symptom.** Release `0bea083a` was interrupted in a pause, while a sensor retried into a blocked relay. Each resumption failed with an error about a message of the pause.

**Cause.** Format version 4 stores no held senders, so the sensor sent further frames until the hook's replay held it. Those counted as new messages.

**Fix.** In a pause of version 4, the messages of its retrying actors do not count, like those of its relays. Holding them in the restore would not cover a killed launch, which has no restore.

**Test.** `further_message_of_a_retrying_actor_is_new_except_in_a_pause_of_version_4` in `crates/seqmail/src/client/steps/blocked_work.rs`.
