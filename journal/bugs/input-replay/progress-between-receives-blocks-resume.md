# A timed progress report between two waits blocked every resumption

- **Found by** a tester of the area `resume`, which was a model.
- **Symptom.** A faster replay made fewer reports, and failed because their values could not be assigned.
- **Cause.** Left-over values of one call site counted as ambiguous also for unchanged code.
- **Fix.** Unchanged code repeats a call less often only by the clock, so such values are left over without an error.
- **Test.** `test_timed_report_does_not_block_a_resumption`.
