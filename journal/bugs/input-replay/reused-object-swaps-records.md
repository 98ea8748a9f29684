# A worker that reused an object got other jobs' records

- **Found by** a tester of the area `hooks`, which was a model.
- **Symptom.** Two jobs swapped their values, with status 0.
- **Cause.** [An earlier fix](task-description-swaps-records.md) took an object's attributes only once, so they named the worker's first job.
- **Fix.** Each call takes the current attributes, except those of an object that several threads use.
- **Test.** `test_record_follows_its_job_to_another_worker[object]`.
