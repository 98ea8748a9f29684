# A delayed read got the state after later input

- **Found by** a tester of the area `workers`, which was a model.
- **Symptom.** The hook's own thread read a baseline beside a streaming worker, and then started a pool. After a resumption, the
  baseline included the pool's perturbation, with status 0.
- **Cause.** Commit `b62b6d3` delayed a read that came before the message count of its stored value. The worker passed that count
  meanwhile, which dropped the value. After 5 s, the read ran live.
- **Fix.** The delay is undone, so the launch is refused. This reopens `hook-thread-progress-refused.md`.
- **Lead, not run.** By the code, a worker that is faster than the hook's own thread drops the stored value in the same way.
- **Test.** `read_after_a_new_message_of_a_worker_is_refused` and the expected failure of that bug show that no read is delayed.
