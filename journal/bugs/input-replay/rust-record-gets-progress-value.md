# A Rust record got a timed progress report's value

- **Found by** a tester of the area `drivers`, which was a model.
- **Symptom.** An unchanged hook sent 10 instead of 20, with status 0.
- **Cause and fix.** As for [a read after an edit](edit-gives-read-stale-value.md). Both records had the call site of one helper.
- **Still open.** The hook is refused, as is any Rust hook that omits an earlier record of a site with different values.
- **Test.** `call_never_gets_the_value_of_an_omitted_progress_report`, and the expected failure `timed_record_without_a_stack_resumes`.
