# Optional moves starve the repair of a rack

**Found by** `simulate --racks`, seed 2100496 of the release before format version 5.

**Symptom.** 7 s after a rolling change of labels, shards 153 and 190 of 200 still had both copies in one rack, with a ready standby in another. They stopped with that rack.

**Cause.** A batch has room for a quarter of the shards, in shard order. While a node is relieved, steps to a merely preferred backup are dropped from the batch, but only after they
have taken its room. The same shards took it in each plan, so later shards never moved. The trace has only changes of low shards' standbys in that time.

**Wrong guesses.** That `promote_standby` had put the copies there, and that the machines had inconsistent labels. The pairs were from before the labels.

**Fix.** Required steps get room first, then changes of standbys, then optional backups.

**Test.** `optional_steps_leave_room_for_the_last_shard_to_leave_its_rack`.
