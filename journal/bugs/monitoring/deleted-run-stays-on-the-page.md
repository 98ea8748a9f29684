# A deleted run's plots and totals stay on the page

**Found by** an independent test of monitoring at `0bea083a`. The tester was a model.

**Cause.** The page never removed a plot, and the totals follow a run from one cluster to the next, so they could not tell another run from another launch.

**Fix.** The page removes a plot without a curve. The totals start again when the time of the first launch changes.

**Test.** `test_dashboard_shows_only_the_new_run_in_a_reused_directory`, and `plot_hides_rounding_labels_its_means_and_ends_with_its_run` in a browser.
