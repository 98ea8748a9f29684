# A vote took the position of another voter with the same hash

**Found by** a tester who read the code, and showed it on real processes with two voter types whose keys start with their group.

**Symptom.** Without any fault, an actor reported a gap in a pair's sequence numbers, and the model stopped at step 3.

**Cause.** A deferred delivery keeps the index of its route's target. A later run can grow an earlier route, and so put another pair's
target at that index. The pass then linked that target to the first pair's positions. Only a 32-bit hash of the sender told the two
apart, and it was equal for all senders with the same `key ^ group << 48`.

**Fix.** A link has its sender's whole key and group. With the recipient's slot, it then names one pair at whichever target it is.

**Test.** `link_expects_only_its_senders_next_number_with_the_next_step` in `shard/vote_link.rs`.
