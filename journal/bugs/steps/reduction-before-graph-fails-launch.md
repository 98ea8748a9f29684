# A reduction that started before `place_graph` suspended its reducers

**Found by** a model tester of the area `leads`.

**Symptom.** `on_start` called `start_reduction` and then `place_graph`. The launch failed if the graph took more than a moment.

**Cause.** A distributor sent its first votes as it got its setup, and failed the turn on the refusal.

**Fix.** It starts from a timer that waits for its first recipient, and such a timer now also waits for that recipient's graph.
An error from `start_reduction` would have rejected an order that the documents allow.

**Cost.** None.

**Test.** `test_reduction_may_start_before_the_graph_of_its_recipients_is_placed` in `python/tests/test_reductions.py`.
