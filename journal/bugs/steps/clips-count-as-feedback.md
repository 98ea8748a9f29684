# Forwarded messages with several frames counted as feedback

**Found by** a model tester of the area `voting`.

**Symptom.** A step actor forwarded 4 clips of 10 frames to a sensor, to which its steps sent gains. The launch exited with 0 and 20
frames unhandled. So it did with single frames whose explicit steps started at 100.

**Cause.** [The test for a loop](step-send-hides-forwarded-input.md) subtracted a number of messages from a number of votes, and
took the rest for answers to steps. That number of votes was also the highest explicit step.

**Fix.** Each actor records its fan-out: the highest ratio of a turn's sends to one recipient to the turn's messages. The test
multiplies the forwarded messages by each fan-out on their path, and bounds the votes by the sequence numbers of their pairs.
A count of the messages that cause votes would be exact, but the record is of whole turns. Its upper bound, a sum over turns, would count
every gain in a clip's turn. For the highest ratio, one turn without gains is enough, and the first clip precedes the steps that it causes.

**Limits.** The ratio is too low if each of the longest clips shares its turn with gains ([an expected failure](../../design/finish-ambiguities.md)). The bound for explicit votes is too high by
the messages of a pair that the sensor has forgotten earlier.

**Cost.** A turn outside a step that sends more messages than it handles sorts its recipients' keys, unless they ascend. Speed is not
measured. An entry of `VoteHistory::send_sources` has 24 bytes instead of 16.

**Test.** `test_forwarded_input_is_no_lead` in `python/tests/test_finishing_leads.py`.
