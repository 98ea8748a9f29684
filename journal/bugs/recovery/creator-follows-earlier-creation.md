# The client that had created a cluster changed to an earlier creation

**Found by** the simulator, in the `--histories` seeds 70200521 and 70200741.

**Symptom.** Just after `create`, a machine with two of the three nodes ran on the disks of an earlier creation for 10 s. Its current disks then
returned, but the creating client's `PlaceGraph` and `DeclareLost` never took effect.

**Cause.** Creating the cluster did not count as a change that binds a client. So it followed the two leftover addresses, and its next
request bound it to their creation.

**Fix.** A completed `create` or `restore` binds the client to the id of its genesis table.

**Rejected.** Never changing to a creation without an admitted node. A client that had met only leftover nodes would then keep them
while the current cluster boots, and could send to them. Another client that requests a change while it has the leftover majority's table
therefore still gets the error that names both creations.

**Cost.** None known.

**Tests.** `creator_rejects_another_creation_that_most_addresses_have` and `administrator_keeps_the_creation_that_it_has_made`.
