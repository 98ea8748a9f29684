# A record that captured its worker's device got another job's value

- **Found by** a tester of the area `hooks`, which was a model.
- **Symptom.** Two jobs that went to the other thread swapped their values, with status 0.
- **Cause.** [The closest match](task-description-swaps-records.md) was a wrong guess: a partial match is as often the same worker as the same job.
- **Fix.** Only a complete match of the function's values counts, and then one of the task's. Without any, the order of the starts decides.
- **Test.** `test_record_follows_its_job_to_another_worker[device]`.
