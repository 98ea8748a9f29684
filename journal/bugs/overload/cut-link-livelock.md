# A lasting cut link kept a message from being handled

- **Found by** seed 71400482 of the simulator: "accepted and never handled".
- **Symptom.** A livelock, and no loss. Every 5.3 s the two nodes of one machine were evicted, and they had their shards back 50 to 200 ms later. In between, another
  node ran the message's turn, and lost the shard before its receipt was due. On the machine itself the shard could not commit, because its backup was behind the cut.
- **Cause.** The delay that doubles with each eviction was a multiple of `rebalance_delay`, which the seed had set to zero. The default had a second gap:
  only the latest fifth of the members is delayed, so of two nodes among seven one got its shards back at once.
- **Fix.** The doubled delay starts from at least two failure timeouts, and applies to up to half of the members. Redundancy still uses a delayed node if it has no other.
- **Root cause,** found later. The seed's cut was between the two nodes of one machine. The controller evicted both as unreachable, so neither had a suspect left to keep it out. A cut between machines
  evicted one end once, in 80 s of each of 29 runs with up to five machines, and twice in one of eight runs with 30. Now only a cut to another machine evicts a machine's nodes together.
- **Tests.** `lasting_cut_keeps_one_of_its_ends_out`, `lasting_cut_returns_the_shards_of_its_evicted_machine_ever_later`.
