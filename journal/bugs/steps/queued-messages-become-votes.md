# Queued ordinary messages became votes when their recipient gained a voter group

**Found by** a model tester of the area `adoption`. Release `606d2c2` has it too. **Partly fixed.**

**Symptom.** A checkpoint had queued messages from a sensor to a readout. New code gave the readout a step handler. Each message then ran a
step as an empty vote, and the real votes arrived that many steps late, without an error.

**Cause.** A delivery does not store its kind, which follows from the running code's voter groups. `Vote::decode` also ignored any bytes
after the header of an empty vote, so nearly every payload was a valid vote.

**Fix.**

- A restore refuses before it contacts a node (`checkpoint/queued_messages.rs`) if a pair has queued messages that the new code makes
  votes, and either the sender has recorded them as ordinary or one is an invalid vote. The audit decides what is queued, so stored
  duplicates of handled messages do not count.
- Bytes after an empty vote make it invalid. No format version has written such a vote. On journals, the recipient is then suspended, and
  the earlier code handles the message.

**Cost.** One comparison for each decoded empty vote. A restore reads the file once more if a sender's kind of message changes or a vote
is invalid. No format change.

**Open.** Each has an expected failure.

- On journals, or from a sender of version 1 or 2, a message that is also a valid vote still counts as one. That includes an empty message and
  most whose first byte is odd. Only the sender knows the kind, and a starting primary does not see other shards.
- Queued votes of a removed voter group go to the message handler.
- A restore uses the voter groups of the program that runs it. If the nodes have others, it neither refuses nor finds
  [the bases](released-data-shifts-votes.md).

**Rejected, by the code.** None of these was built.

- Delivering the messages as ordinary ones. Steps, flow control and the finish all take a pair's pending count for its count of votes, so
  each would need the end of the pair's ordinary prefix.
- Refusing version 2 data because its recipient has no step numbers. A [paused step actor](paused-old-actor-restarts-steps.md) of
  version 1 has the same record, and restores correctly with queued votes.
- Refusing queued votes by `SendSource::is_vote`. It stays set under code without the edge, so a later restore with unchanged code would be
  refused for its ordinary messages.

**Tests.** `crates/seqmail/tests/queued_messages.rs`.
