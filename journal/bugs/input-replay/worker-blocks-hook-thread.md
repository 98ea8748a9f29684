# A faster worker keeps the hook's own thread from repeating its input (open)

- **Found by** a tester of the area `relaunch`, which was a model.
- **Symptom.** The hook made requests beside a streaming worker. Each driver stalled and failed. Release `606d2c2` resumed it.
- **Cause.** The hook's own thread stops at its next wait once any thread has reached a new message, and only it can complete the replay.
- **Failed attempt, undone.** Commit `b62b6d3` let it go on if it had accepted input left and a worker was known to run concurrently.
  That evidence covered all threads at once, and gave a wrong result: see `changed-pool-input-arrives-late.md`.
  It also still refused a run in which that thread's wait had been open at an upgrade, as the tester of the area `workers` found.
- **Rejected.** Going on without any evidence would accept a joined pool with other input, whose new message would arrive too late.
- **Not tried.** Requiring that evidence of each thread that has reached a new message.
- **Test.** The expected failure `test_new_message_of_a_worker_does_not_block_the_main_thread`.
