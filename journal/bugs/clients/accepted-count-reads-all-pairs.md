# Each `get_accepted_count` transferred all of the client's pairs

**Found by** a model that tested the system's limits.

**Symptom.** With 300,000 recipients a call took 6 to 29 ms, so a feeder's restart was quadratic.

**Cause.** There was only a read of all pairs.

**Fix.** A new kind of read returns the totals and one pair. The launcher's two reads of a total use it too.

**Test.** `accepted_count_does_not_transfer_the_other_recipients` in `crates/seqmail/tests/client_isolation.rs`.
