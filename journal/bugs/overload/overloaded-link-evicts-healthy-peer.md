# An overloaded link evicted nodes of another machine

- **Found by** a model tester of the area `scale`.
- **Symptom.** With one of six machines limited to 1 Mbit/s for 150 s, three nodes of another were evicted together in one of two runs. In the simulator, with one
  slow or lossy link among eight machines, 4 of 60 seeds evicted a healthy node.
- **Cause.** A lasting report from one machine shows a bad link, and the leader always evicted the suspect. A node behind a full link is often the only end that
  reports, or the first whose report has lasted. The healthy node had no suspect, and rejoined within 0.2 s.
- **Fix.** The leader evicts the reporter instead if its machine has reported connections with more machines than the suspect's, or else if only it is relieved, or
  only its machine has recently had several stalled connections. Either end frees the link, so a wrong choice costs what it did before. The four seeds then evict the slow end, and two real runs evicted no node of another machine.
- **Not changed.** Nodes behind such a link are still evicted whenever most partners hear nothing for the ping timeout, which no rule can tell from a failure. They rejoin, and get their shards back ever later.
- **Test.** `bad_link_evicts_the_end_that_is_slow_or_has_other_bad_links`.
