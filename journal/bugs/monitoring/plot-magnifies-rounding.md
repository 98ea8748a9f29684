# Two equal runs diverge in the plot

**Found by** an independent test of monitoring at `0bea083a`. The tester was a model.

**Symptom.** `--compare` of two bit-identical runs showed two zigzags under five ticks of "7.5".

**Cause.** Rows arrive in any order, so the means differ in their last bits. The axis stretched that range over the whole plot, and the ticks had four digits.

**Fix.** A range below a billionth of the values counts as one value. Ticks get as many digits as tell them apart.

**Test.** `plot_hides_rounding_labels_its_means_and_ends_with_its_run`, in a browser.
