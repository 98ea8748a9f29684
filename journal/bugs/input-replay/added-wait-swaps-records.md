# An edit that added a wait swapped two records

- **Found by** a tester of the area `replay`, which was a model.
- **Symptom.** A duration was -60 instead of 60, with status 0.
- **Cause.** With changed code, an equal wait count overrode the order.
- **Fix.** It does so only with an equal stack, or for a read in Rust, which has no stacks. A call that then gets a value that was passed over is
  an error. So is one that gets another function's value although its own function has one. A preference for the equal function was rejected:
  an edit can make the first record's function equal to the second one's.
- **Test.** `other_waits_never_permute_the_values_of_one_thread` and `edit_that_reorders_two_records_is_refused`.
