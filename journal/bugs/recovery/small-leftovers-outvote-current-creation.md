# An empty disk joined an earlier creation with more machines but fewer nodes

- **Found by** a model that tested the area `halves`. No release had the bug.
- **Symptom.** A run was restored from three machines with one node each onto three with two each. The earlier machines kept running at listed
  addresses. After its disks were replaced, a current machine joined the earlier creation. That gave it the most addresses, so new clients
  followed, and read a stale counter without an error. In other layouts the new disks never joined.
- **Cause.** Since [an earlier fix](disk-replacements-revive-old-creation.md), an empty disk counted machines (2 to 3), while clients counted addresses (4 to 3).
- **Fix.** That part is undone: both count addresses. An empty disk therefore only adds to the majority that a client would find among the same answers.
- **Rejected without a trial.** No count shows which creation is later.
  - Waiting while the two counts disagree would leave this cluster unrepaired, although its clients use the right creation.
  - Counting machines only if the most addresses have no admitted node would choose an earlier creation while the current one restarts.
  - Preferring a table that lists the disk's address does not help if both creations had that machine.
- **Cost.** A leftover machine with the most addresses blocks a disk replacement again, until it is stopped.
- **Test.** `emptied_node_ignores_an_earlier_creation_with_more_machines_but_fewer_addresses`.
