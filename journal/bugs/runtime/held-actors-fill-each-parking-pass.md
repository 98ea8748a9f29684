# Over 2,048 stalled actors in a full shard blocked its lanes

**Found by** a model that tested the data path, on real processes with default settings.

**Cause.** A parking pass takes the 2,048 actors with the oldest unparked messages. A held actor keeps one such message, so it stayed among the oldest, and no pass reached the others.

**Fix.** A pass that has too many actors first drops those for which no open lane waits.

**Test.** `many_stalled_actors_in_a_full_shard_block_no_lane`.
