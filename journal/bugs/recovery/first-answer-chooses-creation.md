# The first node to answer chose the creation

**Found by** testers of the areas `clients` and `operator`, which were models, in five reports on the fix in `node-of-earlier-cluster.md`.

**Symptoms.** Each needs a listed address whose node has a disk from before a `create` or `restore`.

- With three old and four restored nodes, a third of all new clients sent to the old creation, without an error.
- An emptied node stored the old table in about one of two tries, and the current cluster then rejected it for good.
- `place_graph` answered from the old table.
- Drained members on which a checkpoint had been restored outvoted the listed nodes, because every dialed address counted.

**Cause.** A client compared creations only after a rejected handshake, and a working old creation rejects nobody. A node without a
table trusted any listed address.

**Wrong guess.** The first fix assumed that an old creation is a single node without a quorum, so that nothing can succeed on it.

**Fix.** `creation_survey.rs`: both ask several listed addresses before they use a table, and take the creation that most have.

**Failed attempts.** The client first went on changing to whichever creation led so far. A change closes all connections, the
unanswered ones then counted as failed, and the early leader won. A node first asked any peer for the winner's table, and always asked the
leftover node, whose frames were the most frequent.

**Rejected.** Creation times would pick the later creation even if it had fewer nodes, but a wrong clock would then silently pick the earlier.

**Limit.** If only nodes of an old creation answer, or most do, nothing shows that it is the old one. A tie goes to the
creation with more admitted nodes. Waiting in every tie was tried first, and stopped a cluster of three at its next disk replacement.

**Cost.** A new client opens up to 17 more connections, and waits a second if half of them are silent.

**Test.** `clients_and_emptied_nodes_choose_the_creation_of_most_addresses`.
