# Queues outside a cycle filled the bound for cycles in a shard with many recipients

- **Found by** a model that tested pacing.
- **Symptom.** The model of `shared-allowance-suspends-actor.md`, with 1,000 recipients and frames of 20 KB, was suspended before step 0.
- **Cause.** A group's allowance is a guess, and it shared one bound with the queues that a cycle needs. Each recipient could spend 4 MiB on it,
  and counted a shared multicast in full.
- **Fix.** Only the queues of senders that a probe has named count toward the bounds for cycles, and at most what the inbox stores. A group's allowance
  lapses at a bound of its own. A named step actor's queues to one type grow together, since its step waits for all of them.
- **Rejected.** A lower bound for groups alone: the clock would have needed a probe for each of its 1,000 pairs and each doubling, at five a second.
- **Failed attempt.** Unconfirmed cycles also raised all of a sender's queues. After a wait of 10 s, one guess named the camera and filled the bound.
- **Cost.** A shard's grown queues can hold twice the bound, 256 MiB by default.
- **Test.** `crates/seqmail/tests/cycle_allowances.rs`.
