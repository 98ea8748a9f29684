# Ordinary messages count as votes if their sender has voted for that type under earlier code

**Found by** a model tester of the area `kinds`. A gap in [an earlier fix](queued-messages-become-votes.md). Release `606d2c2` has
it too. **Open.**

**Symptom.** A sensor voted for a readout. Code without that voter group then queued ordinary messages for the readout. A restore with
the first code does not refuse, and each message runs a step. If the messages were handled before the restore, they shift the sensor's
counted votes, which can suspend the readout.

**Cause.** `SendSource::is_vote` stays set under code without the voter group. So `QueuedMessageCheck` finds no ordinary sender, and
`adopt_vote_pairs` sets no base.

**Not attempted.** The sender would have to record that it has sent ordinary messages since its last vote. Clearing `is_vote` may not be
enough, since code without the voter group must keep a counted pair.

**Test.** The expected failure `restore_refuses_to_make_a_queued_message_of_a_former_voter_a_vote` in
`crates/seqmail/tests/queued_messages.rs`.
