# The first resumption after an upgrade skipped a thread's open wait

- **Found by** a tester of the area `relaunch`, which was a model.
- **Symptom.** Agents got their next episode before the current one had ended, with status 0.
- **Cause.** Files of versions 1 and 2 have neither waits nor threads. Each wait counted as ended while any recipient had such input left.
  A recipient's last message also counted as awaited in later resumptions.
- **Fix.** Those files no longer mark a message as awaited. A worker's wait is presumed ended if its last recipient has input left,
  and is polled otherwise, like any wait that cannot be identified.
  The hook's own thread skips its wait, and must then repeat a message. Otherwise the driver fails before any new input, and stores
  `Entry::UnconfirmedSkip`, so that later drivers poll that wait.
- **Rejected.** Polling each wait of the hook's own thread would stall a hook without threads whose conditions do not stay true.
  The number of failed replays cannot replace the new entry, because a replay that no new message follows does not store its end.
- **Cost.** A worker polls each condition at least once within old input. One that no longer holds can delay the replay by
  `launch.client_timeout`. An open wait of the hook's own thread costs one failed driver.
- **Open.** An ended wait whose condition no longer holds is refused if no message confirms it, as when only a pool sends after it.
  Earlier releases resumed such a hook, but the files cannot tell it from one with an open wait.
  A task that waits without sending first can still skip its open wait: see `upgrade-skips-recorded-open-wait.md`.
- **Test.** `input_log/upgrade_tests.rs`, with the expected failure `ended_wait_before_a_pool_needs_no_true_condition`.
