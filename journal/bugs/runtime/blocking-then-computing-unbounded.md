# Turns that blocked and then computed all got threads

- **Found by** a model that tested voting.
- **Symptom.** Up to 448 such turns computed at once on any number of cores. In Python, a healthy turn queued behind all of them at the turn lock.
- **Cause.** The watchdog samples a turn's state once, after 4 to 8 ms.
- **Failed attempt** (`72bba9e6`). A blocking turn with 1 ms of CPU time records its share of a core: its CPU time over its duration, without the waits for a core or the turn lock (`node/cpu_share.rs`).
  Such turns start while their shares sum to less than two for each core.
- **Its first regression,** found by reading and by a tester, which was a model. A turn kept its share for 2 s, so if the next turns only slept, they ran about three at a time: 13 to 27 s for a phase of 1.6 s.
  Lowering a sleeping turn's share in proportion to its duration still took up to 4.9 s, linear in the actors. Now a turn that sleeps after four times its predecessor's duration gives up its share, and starts three more.
  It must also have stopped using CPU time, and with random sleeps few turns do both, so they do not multiply. With 450 actors that phase takes 1.9 to 2.8 s, instead of 41 s.
- **Its second regression,** found by a tester of the reworked fixes, which was a model. A wait shorter than four previous turns kept its share: after turns of 0.3 s, waits of 1 s took 18 s for 90 actors, instead of 1.4 s.
- **Undone.** Any limit on starts predicts a turn from its predecessor, and a wrong prediction serializes sleeps, which is worse than the bug. A limit on the turns that compute now cannot help either:
  all of them start asleep, and a thread cannot be paused when it wakes. The bug is open.
- **Rejected.** Sampling periodically, and counting any turn that is seen to compute as computing. Turns that wait 1 s and compute for 5 ms would run one at a time on each core.
  Counting samples also depends on the load: 448 such turns are runnable most of the time.
- **What the attempt gained.** Beside 60 Python actors of one node that sleep for 30 ms and compute for 30 ms, the slowest request to a healthy actor took 0.15 and 0.18 s instead of 4.0 and 2.2 s, alternately on a loaded host.
  They ran 22.6 turns a second in both runs, against 22.9 and 24.5.
- **Tests.** `turns_that_only_sleep_run_at_once_after_turns_that_also_compute`, and the expected failure `turns_that_block_and_then_compute_get_threads_in_proportion_to_the_cores`.
  That replaces one that no scheduler could pass without breaking a promise, since it required a bound on turns that hang for 30 s.
