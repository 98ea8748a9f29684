# A restore found no bases for a sender that had run under format version 3

**Found by** a model tester of the area `adoption`. A gap in [an earlier fix](released-data-shifts-votes.md).

**Symptom.** Under `606d2c2`, a sensor sent a readout an ordinary message. The run moved to this release with unchanged code, and the sensor
voted for a cell. After a second restore gave sensor and readout step handlers, the readout was suspended with `no vote for step 0`.

**Cause.** Any send gives an actor a vote history, and `BaseCounts::complete_record` skipped each actor with one. That history covers only
the groups that the actor has sent to since.

**Fix.** An actor that gains steps gets each base that it lacks, with or without a history. The tester suggested only the groups without
a `SendSource`. That misses a readout that gains steps one restore before its sensor, which has voted for it in between.

**Cost.** None measured, and no format change. A restore with unchanged step handlers does not reach the new case.

**Tests.** The two whose names start with `messages_of_version_2` in `crates/seqmail/tests/queued_messages.rs`.
