# A reply overtook an output that a full inbox held

- **Found by** a tester of the core, a model.
- **Symptom.** After a restart, `request` returned before the small output of its own turn, if other absent clients had filled the shard's inbox.
- **Cause.** A name without a session could park only one message there. The output was held at its sender, and the reply had an empty mailbox of its own.
- **Fix.** A name that has sent messages keeps a connected client's allowance, until the inbox is 16 allowances over its limit.
- **Not built.** A reply that names its sender's last output would need no bound, but changes the stored form of replies, and a turn does not know its sends' sequence numbers.
  Holding the replies with the outputs would keep those to a closed client from being discarded.
- **Cost.** By default, an inbox can be up to 64 MiB larger. Beyond that, a reply can still pass.
- **Test.** `full_inbox_takes_a_few_outputs_of_a_disconnected_requester`.
