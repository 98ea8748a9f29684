# A rejected duplicate node made a working cluster look stalled

**Found by** a tester of the area `health`, which was a model. An earlier fix had caused it.

**Symptom.** After a copy of a data directory had replaced its original, `status` said that its shards were not serving.

**Cause.** The first answer with a node id counted, and the rejected process was at a listed address.

**Fix.** The answer of the incarnation that the table lists takes precedence.

**Test.** `copy_of_a_data_directory_joins_only_after_its_original_stops`.
