# A faster worker kept the hook's own thread from repeating its input

- **Found by** a tester of the area `relaunch`, which was a model.
- **Symptom.** The hook made requests beside a streaming worker. Each driver stalled and failed. Release `606d2c2` resumed it.
- **Cause.** The hook's own thread stopped at its next wait once any thread had reached a new message, and only it could complete the replay.
- **Fix.** It goes on if it has accepted input left and a worker is known to run concurrently: one is blocked in a wait, or sends while
  the hook's own thread is blocked.
- **Rejected.** Going on without that evidence would accept a joined pool with other input, whose new message would arrive too late.
- **Open.** A worker that ends after its new message, before the hook's own thread waits, looks like such a pool and is refused.
- **Test.** `test_new_message_of_a_worker_does_not_block_the_main_thread`, and `input_log/thread_tests.rs` with the expected failure
  `main_thread_passes_the_last_message_of_a_concurrent_worker`.
