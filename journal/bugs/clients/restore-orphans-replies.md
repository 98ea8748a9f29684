# A restore onto another number of machines leaves replies queued

**Found by** a model that tested the new reply mailbox, which causes it. **Open.**

**Cause.** A name's mailbox depends on the shard map, so the name gets another. No session reads the earlier one, and it discards its replies only at its limit. Nothing that a client awaits is lost, but `audit` counts them as queued.

**To try.** Discard the transient replies of a mailbox that has had no session since the restore.

**Test.** The expected failure `test_replies_are_discarded_after_a_restore_onto_other_machines`.
