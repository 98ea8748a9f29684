# A wait that had ended only in an abandoned launch was skipped

- **Found by** a tester of the area `hooks`, which was a model.
- **Symptom.** An actor got its next input during an episode, with status 0.
- **Cause.** The ends of a wait were the maximum over all files.
- **Fix.** After a driver's replay, its counts replace the earlier ones. A skip that contradicts the thread's last message is provisional.
- **Test.** `wait_that_has_ended_only_in_an_abandoned_launch_is_open`.
