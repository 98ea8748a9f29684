# One held message stopped its sender's steps for good

**Found by** a model that tested the data path, on real processes with default settings.

**Symptom.** A step sent one line to a hung logger whose inbox was full. Its ring never stepped again.

**Cause.** A paced turn waits for a recipient until their pair is dormant. The sweep for idle pairs marked every pair with a delivery in the outbox as used, so that it would not be closed, and a held delivery stays there.
A step actor also holds an ordinary sender from its first message, and every such hold counted as a pause.

**Fix.** The sweep keeps those pairs in a set of their own, which only prevents the close. A dormant pair paces its sender only with more than two held messages, or as a held voter.
The counts of held messages also outlived a shard that left the node, and could pace it after its return.

**Test.** `one_held_message_stops_no_paced_timer`.
