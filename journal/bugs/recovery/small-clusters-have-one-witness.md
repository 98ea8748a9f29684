# With 6, 7 or 11 unlabeled machines, shards had one witness

**Found by** a tester (a model) of the core, on real processes. **Partly fixed.**

**Symptom.** With 200 ms fsyncs on one of six machines, shards without a replica there took 300 ms to commit, until that machine was relieved.

**Cause.** Witnesses must be [a fifth from both replicas](adjacent-witness-trusted.md). They were also kept from the first and last names together, which only balances replicas.

**Fix.** A shard that would have one witness takes any two fast machines that a confirmation trusts.

| Machines | Shards | With one witness before | Now |
|-:|-:|-:|-:|
| 6 | 48 | 48 | 33 |
| 7 | 56 | 28 | 12 |
| 11 | 88 | 30 | 6 |

**What remains.** No other count up to 32 has such a shard. On six machines, the second by name has no partner with which two machines are distant from both, so no placement avoids it there.
A near second witness would make a replica unconfirmable, and a power loss with one lost machine would need an operator. A delay until the relief costs less.

**Test.** `shard_has_two_witnesses_if_two_machines_are_a_fifth_from_its_replicas`.
