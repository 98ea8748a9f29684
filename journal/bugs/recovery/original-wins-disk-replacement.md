# A superseded process elected itself when its peer's disk was replaced

**Found by** a tester of the area `fencing`, which was a model.

**Symptom.** Of two machines, `a` was cut off, and its backup joined on `d`. When `b` started with an empty disk, `a` elected itself, and all 24
reads lacked a confirmed request.

**Cause.** An empty disk has no table by which to reject `a`, and `a` skipped the survey of table versions.

**Fix.** That of `declared-node-wins-disk-replacement.md`. It left the cluster stalled, because `b` took `a`'s table and rejected `d` as a copy
of a running member. A node now accepts a copy whose admission is later than the one in its own table.

**Test.** `new_disk_joins_the_copy_although_it_meets_the_original_first`.
