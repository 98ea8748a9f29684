# Links among the results dangled after the finish

- **Found by** a tester of the area `leads`, which was a model.
- **Symptom.** An absolute link to another result file named a driver's directory, which the launch had removed. A relative link to a file outside was
  one level off.
- **Cause.** Links were copied unchanged between directories with different paths and depths.
- **Fix.** A link into the tree becomes relative, and a relative link that leaves it is recomputed (`driver/result_links.rs`).
- **Tests.** `test_links_among_the_results_stay_valid`.
