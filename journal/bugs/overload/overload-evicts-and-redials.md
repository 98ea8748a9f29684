# Overload evicted running nodes and redialed working links

- **Found by** a model that tested the system's limits.
- **Symptom.** 150 nodes on 8 cores evicted 9 to 21 running nodes in 15 s, and opened 65,000 to 142,000 connections, where about 29,000 suffice.
- **Cause.** Every timeout was a constant multiple of `timeouts.failure`. With all nodes late, each found its partners silent, and closed handshakes that only waited for a core.
- **Fix.** The failure timeout grows by six times the partners' median delay beyond that of idle heartbeats, up to 32 times its setting. Only a delay that
  ended with an echo or a pong counts, so dead partners lengthen nothing. Links, pings, the schedule and the controller's rules for bad links use that timeout.
  A connection that its host has accepted doubles its timeout after each expiry, up to eight times. A dial that nobody has accepted keeps the short one,
  so a healed partition is found as soon. The first handshake after an echo counts as an answer.
- **Wrong guesses.** Four times the whole median: idle echoes come up to 300 ms apart, so an idle cluster had a longer timeout. A backoff for all dials would add to TCP's own after a partition.
- **Cost.** While most partners of a node are over 370 ms late, and for up to 5 s afterwards, it reports a silent machine later: after about 4 s at a median of 1 s.
  If most of its partners hang and still answer pings, it reports them after 26 s. An exited process is found at once, as before.
- **Tests.** `overloaded_machines_do_no_more_work_for_a_step`, `redials_back_off_only_while_the_host_accepts_them`, and `failure_detector/tests.rs`.
