# Memory grows with every edge that a step model has ever had (open)

- **Found by** a model that tested steps, as a growth of 10 to 20 MiB a node in 400 s of rewiring. The link to this cause is from reading the code.
- **Cause.** A pair that ends at a step actor is never reclaimed, and the actor also keeps each former voter's last step. A model that
  switches among a fixed set of edges reaches a plateau. One that draws new edges from all actors does not.
- **Not fixed.** A counted vote's step is its number in its pair, and a repeated vote of a former voter must be reported. Reclaiming needs a
  durable mark for the pairs that have carried only numbered votes, at both ends.
- **Test.** The expected failure `removed_edges_of_step_actors_are_forgotten` in `seqmail/tests/resource_bounds.rs`.
