# The only copies of stopped shards were set aside

**Found by** a model tester of the area `recovery`.

**Symptom.** Two of five machines returned with intact disks, after a declaration or after a boot with the disks unmounted. Both were refused, and
set their journals aside at the next start. The four shards that only they held never served again.

**Cause.** An uncommitted last record of any shard beyond a declared fork, which is normal after a power loss, excluded the whole node.

**Fix.** Such records are reported and then dropped like any uncommitted ones, and the node is admitted. Only a known commit beyond a fork keeps a
node out, and not while a stopped shard needs its copy. No journal is set aside while the table names it as a complete replica. A disk that the table
lists as lost replaces the empty one at its address, as that one replaced it.

**Cost.** A node that a stopped shard needs drops its lost commits of other shards, which the table still reports. That takes an old disk, a wrong
declaration and another lost machine together.

**Test.** `disks_that_return_after_a_declaration_or_an_empty_mount_resume_their_shards` and
`disk_that_is_mounted_late_replaces_the_empty_one_of_two_machines` in `crates/seqmail-sim/tests/scenarios/generations.rs`.
Only the first fails without the fix.
