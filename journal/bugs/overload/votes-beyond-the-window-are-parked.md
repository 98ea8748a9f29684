# A step's votes beyond the receive window were parked

- **Found by** a model that ran `python/benchmarks/lab_launch.py` after `parking-sustains-slow-steps.md`.
- **Symptom.** With 300,000 Python actors on three nodes, the start took 84 s, and step 0 had not ended a minute later. After a killed node, a later build parked 100 MB on each node, in passes of over a second, and the leader changed every few seconds.
- **Cause.** A node's votes for one step cost 140 MB of its 128 MiB window, or 400 MB when they are resent. So senders were blocked in every step, and a blocked sender is the evidence
  for parking. That frees no memory, since the step needs all its votes. Votes for an actor whose start message was still queued did not count as regular, and the start outlasted the 32 s after which steps count as stopped.
- **Fix.** `shard/vote_windows.rs` extends the lanes that such votes fill, at both ends. An actor's first votes are regular before its start, and its steps have not stopped while its votes arrive.
  A pass parks about 16,384 messages at most. `../../design/python-scale.md` has the alternatives and the figures.
- **Cost.** `receive_window_bytes` no longer bounds those votes, and an extension stays until its lane closes or another lane needs it.
- **Tests.** `votes_that_exceed_the_windows_and_the_lanes_queues_are_not_parked`, `start_that_outlasts_every_timeout_parks_no_vote` and
  `extended_lane_repeats_its_ack_request_only_while_it_is_backlogged`. The bound of a pass has none.
