# A cut-off node elected itself when its peer's disk was replaced

**Found by** a tester of the area `fencing`, which was a model.

**Symptom.** Of two machines, `a` was cut off and declared lost, and `d` was added. Later `b` started with an empty disk while it reached `a` but
not `d`. `a` elected itself, and 12 to 24 of 24 reads lacked a confirmed request.

**Cause.** A member that was one of two and had kept running skipped the survey of table versions, as if nothing could have committed without it.
Its own cluster file did not list `d` either.

**Fix.** A new disk's handshake lists the addresses of its cluster file. A replacement counts as a loss only after a survey of those addresses
and of the table's members. A superseded process's handshake counts as its answer.

**Cost.** With two controller members, a disk replacement waits for a listed machine that is away, or for its declaration.

**Test.** `declared_member_does_not_elect_itself_when_the_disk_of_its_peer_is_replaced`.
