# A contributor without steps could not join

**Found by** a model tester of the area `clients`.

**Symptom.** Whatever a joining sensor contributed, it or its combiner was suspended.

**Cause.** Its contributions are counted from step 0, and any for a step without it was an error.

**Fix.** It contributes `None` for those steps, which the combiner discards. That keeps one rule for its numbering, also after `leave`. Numbering from the join
would have made a contribution's step depend on another actor's request.

**Cost.** One empty vote for each such step.

**Test.** `test_contributor_without_steps_joins_leaves_and_returns` in `python/tests/test_rewiring_limits.py`.
