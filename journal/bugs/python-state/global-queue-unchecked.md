# A change of a global queue, event or hash was not reported

- **Found by** a model that listed the promises, among the documented exceptions.
- **Symptom.** A restart silently reset it.
- **Cause.** Objects of libraries were compared by their pickles, and these have none.
- **Fix.** Their content is compared. A queue or an event is exempt once the process has a background thread, and so are log records and the order of items.
- **Rejected.** Ignoring locks in every pickle, which would report each use of a progress bar or an HTTP session.
- **Cost.** Such a global makes turns wait for the complete comparison of the globals.
- **Tests.** `test_change_of_process_state_survives_a_restart_or_is_reported`, `test_queue_may_be_a_pool_a_log_or_the_input_of_a_thread`.
