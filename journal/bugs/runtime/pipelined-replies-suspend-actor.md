# Pipelined requests suspended the replying actor

- **Found by** a model that tested clients.
- **Symptom.** Of 1,000 requests with replies of 100 KB, a third were answered, and the actor was suspended.
- **Cause, fix and cost.** Those of [the burst of results](../launcher/results-burst-fails-launch.md): a reply is an output to the client.
- **Test.** `message_handler_that_fails_on_a_refusal_waits_for_room` in `seqmail/tests/progress.rs`.
