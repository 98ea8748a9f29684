# A restore of equal parked messages wrote quadratically many bytes

- **Found by** a model that tested the fixes of memory bounds.
- **Symptom.** With an equal frame of 1,200 bytes parked for each of 300,000 recipients, three nodes wrote 14,911 MiB to restore a checkpoint of 396 MiB. With distinct frames they wrote 1,581 MiB.
- **Cause.** [The import joins equal messages](restore-copies-shared-votes.md) in one chunk, and each join journals that chunk's whole directory.
- **Fix.** A chunk takes no more deliveries once its directory is as long as its payload. So a join journals about as much as a copy of the payload, at most.
- **Cost.** A shard stores another copy of the payload for each such directory, which at most doubles the directories' bytes.
- **Test.** `restore_of_equal_messages_journals_no_more_than_their_payloads` in `checkpoint/import/tests.rs`.
