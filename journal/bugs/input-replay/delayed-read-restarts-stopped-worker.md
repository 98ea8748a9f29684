# A delayed read let a stopped worker send new input

- **Found by** a tester of the area `workers`, which was a model.
- **Symptom.** The hook's own thread polled a cell, and stopped a worker at level 10. After a resumption, the cell had 94 stimuli
  instead of 13, with status 0.
- **Cause.** Commit `b62b6d3` delayed the poll until another worker had repeated its input. The first worker sent new messages all that
  time, and they no longer refused the read.
- **Fix.** The delay is undone, so the launch is refused. This reopens `hook-thread-progress-refused.md`.
- **Test.** `read_after_a_new_message_of_a_worker_is_refused`.
