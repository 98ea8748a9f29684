# A restore onto another number of machines left replies queued

- **Found by** a model that tested the reply mailbox.
- **Symptom.** Replies to requests from before the checkpoint stayed queued for good, even after their names had connected again.
- **Cause.** A name's mailbox depends on the shard count. No client read the former one.
- **Fix.** A primary checks each client actor once. Unless a name of its shard has that mailbox under the current map, it discards the replies there, also on arrival.
- **Cost.** None measured. Numbered replies and outputs are never discarded.
- **Test.** `test_replies_are_discarded_after_a_restore_onto_other_machines`.
