# After an edit, a read got a progress read's value

- **Found by** a tester of the area `drivers`, which was a model.
- **Symptom.** The hook sent epoch count 0 instead of 20, with status 0.
- **Cause.** Since [an earlier fix](added-wait-swaps-records.md), the order overrides the wait count. The check for unused values ignored
  those that fit a call better than the one that it got.
- **Fix.** Such a value fails the launch before it sends anything new.
- **Still open.** The edited hook is refused. At the read, a removed read looks like an added wait, and only later calls tell them apart.
  A second driver cannot just try the other assignment: the digests cover only messages, so a wrong one can pass.
- **Test.** `call_never_gets_the_value_of_an_omitted_progress_report`, and the expected failure `edit_that_removes_a_progress_read_resumes`.
