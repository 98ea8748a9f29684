# A rolling upgrade shifted the counted votes for a new type

**Found by** a model tester of the area `witness`.

**Symptom.** Upgraded sensors voted for a new type of step actor. Those whose shards still ran the old code were suspended after the
upgrade: the first vote was for step 3.

**Cause.** A pair starts above its sender's reclaimed numbers, and the recipient subtracts that base. It recorded the base only if its
own code knew that the pair carries votes. Likewise, a sender's node reclaimed a pair of counted votes if its code lacked the edge.

**Fix.** A node records the base for every step actor, and for every actor of a type that it lacks. A sender records which types have
got votes from it, and no version of the code reclaims its counted pairs to them.

**Cost.** A journal operation and a map entry when an ordinary pair to a step actor starts above 1. The counted pairs of an edge that
an upgrade removes are kept.

**Tests.** `vote_keeps_its_step_on_a_node_without_the_type_of_its_recipient` and `code_without_an_edge_keeps_its_counted_pair` in
`crates/seqmail/tests/step_adoption.rs`.
