# A position that a witness had not synced caused a conflict

**Found by** one of about 30,000 unused simulator seeds.

**Symptom.** After a power loss with one old disk, the returning backup reported a commit that the history lacked, and the cluster stopped for an operator. Nothing was lost: the record had never committed.

**Cause.** A witness raised its floor when a request arrived, and its frames passed that floor on at once. Its disk hung, so only the backup stored the floor.
The controller then rightly confirmed the old primary without the record.

**Fix.** A witness tells peers of a position only once it has synced it, when every confirmation would hear of it.

**Tests.** `position_that_no_witness_has_synced_causes_no_conflict`, `witnessed_position_reaches_the_journal_before_any_peer`.
