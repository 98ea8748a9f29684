# A source looked late on a node without its recipients

**Found by** a model, while it fixed the verdicts of step models.

**Symptom.** A run that kept its step rate was `behind`, by the lateness of the paced timer of a source that had run ahead.

**Cause.** A node knew only the step rates of its own actors.

**Fix.** A node whose voter has waited for room for a quarter of `timeouts.behind` asks all nodes which types have a step rate. Combining
the nodes' reports in `status` would have left the history wrong, which each node records by itself.

**Cost.** While a node has such a voter and knows no rate for it, or has a backlog of votes, it sends each node a query a second. An answer
takes a pass over the node's actors, at most once in 10 µs for each actor. Each sample of the delays takes one more pass.

**Test.** `paced_source_on_a_node_without_its_recipient_is_not_late`.
