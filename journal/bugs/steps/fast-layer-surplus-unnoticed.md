# A launch finished with the unhandled votes of a faster layer

**Found by** a model's audit of the manual's limits.

**Symptom.** A layer that voted for ten steps in each of its own could leave any number of votes, with exit status 0.

**Cause.** All were for steps beyond the input's length, which counts the layer's steps.

**Fix.** If a pair has had more votes than its voter's steps and first votes together, only as many as those first votes may stay. The vote's step alone
cannot tell that from an edge with a long delay, but the pair's count can.

**Cost.** It failed correct models with two rates, until `slower-voter-fails-finish.md`.

**Test.** `layer_with_several_votes_in_each_step_may_leave_only_its_lead` in `crates/seqmail-core/src/checkpoint/vote_graph/tests.rs`.
