# An abandoned launch ended a wait of the hook's own thread

- **Found by** a tester of the area `replay`, which was a model.
- **Symptom.** An actor got input during an episode, with status 0.
- **Cause.** The abandoned file's later messages counted as accepted, because the next launch had sent them again.
  [The earlier fix](abandoned-wait-counts-as-ended.md) needed a stored start of the wait, which only workers have.
- **Fix.** A message that a later file has sent again ends no wait of the earlier file.
- **Cost.** A new driver reads each input log but the first twice.
- **Test.** `message_of_an_abandoned_launch_ends_no_wait_of_the_main_thread`.
