# A recurring NaN leaves no curve

**Found by** an independent test of monitoring at `0bea083a`. The tester was a model.

**Symptom.** One actor recorded NaN in every 20th of 20,000 steps, and the plot was empty.

**Cause.** Each point covered 32 steps, and one NaN made its sum NaN.

**Fix.** A point of several steps has the mean of its finite values, and a mark on the axis. A single step with such a value is still a gap. Showing one step for each point
was rejected on paper: a NaN whose period is a power of two would still void them all, and spikes would vanish.

**Test.** `recurring_nan_leaves_the_curve_and_is_a_gap_only_in_its_own_step`.
