# A worker that sent its first message late blocked every resumption

- **Found by** a tester of the area `resume`, which was a model.
- **Symptom.** The hook's thread reached new input first, and the launch failed at once.
- **Cause.** Only threads that had sent in the new driver counted as able to complete the replay.
- **Fix.** The launch fails at once only if the log says that the hook's own thread owes input.
- **Test.** `test_replay_waits_for_a_slow_worker`.
