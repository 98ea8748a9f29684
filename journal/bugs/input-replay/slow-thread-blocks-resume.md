# A thread that slept between two messages blocked every resumption

- **Found by** a tester of the area `resume`, which was a model.
- **Symptom.** After `launch.client_timeout` without a repeated message, the hook was taken for a changed one.
- **Cause.** The timeout ignored how long the hook itself takes.
- **Fix.** The log stores the longest interval between two messages of a thread, and twice that is added to the timeout. Waiting while any thread lives was
  rejected: a pool's idle threads live too, so a launch with too few threads would never end. Logs of earlier releases have no intervals, so the error names the timeout.
- **Test.** `test_replay_waits_for_a_slow_worker`.
