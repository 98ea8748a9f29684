# A few nodes heard of a healed partition 0.4 s late

**Found by** a model that built the joint admission. Its test then allowed four late nodes.

**Symptom.** In the simulator, 4 or 5 of 48 nodes got the new table 0.2 to 0.45 s after the others. Their admission was late, or delayed everyone's.

**Cause.** A node pulls from the first peer whose frame shows a newer table, and then waits 0.2 s. That frame could be an old one on a link whose other direction was still in TCP's backoff.
The retry then needed another frame.

**Fix.** A pull from a peer that has confirmed nothing recent does not block one from a peer that has. In six seeds all 48 nodes now join after 0.1 s; five of them took 0.4 to 0.5 s before.

**Wrong guesses.** That the nodes waited for a first echo, and that the stalled link had an overdue one. It was not monitored, so it owed none.

**Cost.** A node can get two copies of a change that it pulls.

**Test.** `healed_partition_after_a_restart_gets_its_shards_without_a_delay` allows no late node.
