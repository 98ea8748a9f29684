# Linked arguments of a cached function were described without end

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** `RecursionError` for a dataclass with a cycle and for a `longdouble`, and exponential time for shared subtrees.
- **Cause.** Each miss expanded its arguments as a tree, to derive a seed that most calls never use.
- **Fix.** Each object is described once, a dataclass by a digest, and a cycle has no description. Arguments of over 20 objects are described at the first draw.
- **Cost.** None measured.
- **Tests.** `test_argument_may_have_a_cycle_and_change`, and the tree of depth 60 in `test_random_results_are_the_same_on_every_node`.
