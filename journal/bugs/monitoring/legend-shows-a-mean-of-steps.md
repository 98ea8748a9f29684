# The legend shows a value that no step had

**Found by** an independent test of monitoring at `0bea083a`. The tester was a model.

**Symptom.** A value fell from 0.1 to 0.001 at step 20,010. In a pause at 20,032, the legend said "0.03194 at step 20,031".

**Cause.** It showed the last point, which was the unlabeled mean of 32 steps.

**Fix.** The driver also keeps the last 1,024 steps singly, and a curve ends with them. The axis says how many steps a point covers.

The first version counted the steps that may lack rows as recorded steps. With `every=10`, a plot then stopped ten times too long after actors were removed. A test of the fix found that.

**Test.** `curve_of_every_tenth_step_continues_after_actors_are_removed`, `last_point_of_a_long_series_is_the_last_step_that_all_actors_have`, and `plot_hides_rounding_labels_its_means_and_ends_with_its_run` in a browser.
