# A closed loop fails its finish if its relay answers in batches or through a message to itself

**Found by** a model tester of the area `relays`. **Not fixed.** Release `606d2c2` fails both cases too.

**Symptom.** The launch reports the loop's lead as unhandled messages: 8 votes of a relay that answers 8 actions at once, or 3 of one
that votes in a turn for its own message. The error says to let the last steps send nothing.

**Cause.** A relay records its highest ratio of votes to messages in one turn. A batch of 8 has the ratio of a clip of 8 frames, and a
message to itself may repeat any number of times.

**Rejected fix.** The ratio of all votes to all messages would pass both. It is also 1 for 10 clips of 2 frames and 10 gains that cause
no vote, so it would [hide unhandled input](acknowledged-stream-counts-as-feedback.md). Only a record of the message that has
caused each vote distinguishes them, and the stored format has none.

**Tests.** `test_lead_may_stay[batches]` and `[router self-message]` in `python/tests/test_finishing_leads.py` are expected failures.
