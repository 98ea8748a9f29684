# A snapshot preceded the start of a disconnected component

**Found by** a model that tested run control.

**Symptom.** A hook started one component, built another, and started that. The snapshot of step 5 had only the first, so a fork applied its change to the second from step 0.

**Cause.** A snapshot was due once every *existing* actor was at its step.

**No exact rule exists.** A hook that is building its second graph and one that sleeps until the snapshot exists make the same calls. The first needs the driver to wait, and the second needs it not to.

**Fix.** The snapshot waits until the hook waits or reads on any thread, returns, or has sent one recipient over 16 messages, and until those messages are accepted (`run/start_phase.rs`).
After `launch.client_timeout` it is written with a warning. A fork with a changed parameter then fails at a `start_model` that the snapshot lacks and that no wait precedes, and names `pause_steps`.

**A regression,** found by a model that tested the fix. At first only the hook's own thread ended the wait. If that joined a thread in `receive`, the snapshot held the steps until the thread's timeout failed each driver.
`test_snapshot_does_not_wait_for_a_hook_whose_thread_waits_for_steps` shows it.

**A gap,** found by a model that tested the fix. `set_step_limit` reads its marker's count through the live client, and every read of that client counted as the hook's wait. So the snapshot did not wait, and the fork did not fail.
A read inside a call of the run now counts only for `run.read`. The hook's own use of `live_client` still ends the snapshot's wait, but the fork fails at a later start.
See `test_step_limit_does_not_end_the_start_phase`, and the second case of the fork's test.

**Plain sends** after a stream of input started a component without that error, directly or through another actor, and the fork's scores were 2,000 for 1,505.
A first fix refused each new message to a step actor that had not started. A model that tested it found that this refused frames for an input layer without voters, so it is undone: no recipient shows a start.
The fork stores which actors had started before its first new message (`late_starts.rs`).
Before the first message that follows a wait, at `--stop-at-step` and at the finish, a cut must have no other actor that has started at step 0. That also refuses a model whose steps start actors at step 0 beside streamed input, which no cut tells apart. Its remedy is the same `pause_steps`.
The cut misses an actor that has skipped steps or been removed since, or whose start is still queued after a wait that ends at once. A run without a finish has no such cut. `test_changed_fork_refuses_a_late_start_that_leaves_no_trace` is an expected failure.

**Cost.** A hook that makes no call after its start and does not return delays the first snapshot by that timeout.

**Tests.** `test_snapshot_has_a_component_that_the_hook_starts_later` and `test_changed_fork_refuses_a_snapshot_that_precedes_a_start`.
They replace an expected failure whose hook waited 200 s for the snapshot. The first has its assertion and a wait of 10 s. The second has its wait. Both now run a fork to step 20, and compare its scores.

**A regression,** found by a model that tested the fix. A hook that sent frames of 1 MiB waited for room before its 17th message, so the snapshot held the steps until the timeout.
The wait now also ends once a cut shows input that waits for the held steps. A wait for room alone would not do, since a large start has those too. See `test_large_input_snapshot.py`.
