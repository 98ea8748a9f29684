# Sends stayed outstanding after a partition and a restart

**Found by** a tester, which was a model, in 53,000 unused simulator seeds: 43001673 with `--checkpoints`, on `606d2c2`.

**Symptom.** The availability check cut off one of three machines and restarted a second. Every shard then waited for the first.

**Cause.** The check was wrong. The third machine was still drained: the schedule had lifted the drain, but the request reached the controller
1.6 s later, after both faults. So the shards had their replicas on the two failed machines, and no witness. The restarted disk could have been an old
copy, and waiting is the only safe result. `status` names the machine.

**Fix.** The check first waits until no node is drained and the shards are redundant. It injects and requires the same as before.

**Rejected.** A drained machine could stay the witness. Commits wait for the witness, so stopping that machine would then stall
every shard, which is what a drain is meant to avoid.
