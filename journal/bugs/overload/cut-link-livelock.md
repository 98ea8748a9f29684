# A lasting cut link kept a message from being handled

- **Found by** seed 71400482 of the simulator: "accepted and never handled".
- **Symptom.** A livelock, and no loss. Every 5.3 s the two nodes of one machine were evicted, and they had their shards back 50 to 200 ms later. In between, another
  node ran the message's turn, and lost the shard before its receipt was due. On the machine itself the shard could not commit, because its backup was behind the cut.
- **Cause.** The delay that doubles with each eviction was a multiple of `rebalance_delay`, which the seed had set to zero. The default had a second gap:
  only the latest fifth of the members is delayed, so of two nodes among seven one got its shards back at once.
- **Fix.** The doubled delay starts from at least two failure timeouts, and applies to up to half of the members. Redundancy still uses a delayed node if it has no other.
- **Open.** The cap stays at 32 s, so such a cut stalls its shards for about 5 s in every 37.
- **Test.** `lasting_cut_returns_the_shards_of_its_evicted_machine_ever_later`.
