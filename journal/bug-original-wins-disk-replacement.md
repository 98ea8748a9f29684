# A superseded process elected itself when its peer's disk was replaced

**Found by** a tester of the area `fencing`, which was a model.

**Symptom.** Of two machines, `a` was cut off, and its backup joined on `d`. When `b` started with an empty disk, `a` elected itself, and all 24
reads lacked a confirmed request.

**Cause.** An empty disk has no table by which to reject `a`, and `a` skipped the survey of table versions.

**Fix, cost and test.** Those of `bug-declared-node-wins-disk-replacement.md`.
