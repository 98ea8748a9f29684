# An open wait at the end of a pool task was skipped

- **Found by** a tester of the area `replay`, which was a model.
- **Symptom.** An actor got input during an episode, with status 0.
- **Cause.** `run.results_directory` differs in each driver, so the task was not identified. The provisional skip of its wait was checked only at
  the same thread's next message, and there was none.
- **Fix.** A call's description leaves out that directory. A replay cannot end with a provisional skip that no repeated message of its thread
  has confirmed, so no thread sends anything new after one. [A later fix](pool-per-epoch-cannot-resume.md) added another confirmation.
- **Cost.** An ended wait that is not identified, and whose condition no longer holds, can fail the launch. The run stays resumable.
- **Test.** `only_a_repeated_message_of_its_thread_confirms_a_provisional_skip` and `test_results_directory_does_not_hide_the_task_of_a_wait`.
