# History blames an actor that only waited

**Found by** an independent test of monitoring at `0bea083a`. The tester was a model.

**Symptom.** One turn slept for 4 s. The banner named its actor, and the event named another in 9 of 15 trials.

**Cause.** Each node names the lowest late vote. Across samples and nodes, a period kept the longest wait, and that depends on when in its second each node takes its sample.

**Fix.** An event stores when its worst delay was sampled (version 4 of `events.json`). Of two votes whose waits overlap, it keeps the lower. The lowest of the whole period was
rejected on paper: a period can hold a short delay and a later, longer one.

With a step rate, the event still said "no single step as its cause", because a waiter had lost the most time. A test of the fix found that, and its tester was a model too. A turn
that explains half of the loss now takes precedence.

**Test.** `missed_step_rate_names_a_turn_that_explains_half_of_the_loss`, `period_names_the_origin_of_its_longest_delay_and_no_voter_that_only_waited`. With 200 actors on four real nodes, 1 of 6 events was wrong before, and 0 of 6 after.
