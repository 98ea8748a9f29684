# Memory grew with every edge that a step model had ever had

- **Found by** a model that tested steps, as a growth of 10 to 20 MiB a node in 400 s of rewiring.
- **Cause.** A pair that ended at a step actor was never reclaimed, also if it carried ordinary messages or only named a voter.
  The actor also kept each former voter's last step.
- **Fix.** Such pairs are reclaimed like any other. Three things had relied on them:
  - *A counted vote's step is its number in its pair.* A pair whose first vote is counted or for step 0 is still kept, and those
    are a model's initial edges. In any other the count is behind the steps, so a counted vote is an error with or without the pair.
    A new pair starts above all reclaimed numbers, so both ends store where it started.
  - *Voters are pair indexes.* A removal renumbers them. The pair of a current voter is reset to 0, as `set_voters` adds it.
    Reclaimable pairs start above 1, or a handled vote in a parked chunk would look new to such a pair after a failover.
  - *A repeated vote is reported.* The recipient keeps 16 former voters without a pair, and the highest step of the others. The sender
    marks each vote that is not after all votes of its forgotten pairs. A marked, stale vote below that step is discarded with a
    warning ([why](../steps/ignored-voter-suspends-recipient.md)).
- **Rejected.** The recipient's highest step alone would suspend it when an ignored voter resumes after a hang. An exact answer needs
  an entry for each former edge at one end, which is the bug.
- **Cost.** Three map entries for each live edge that started after step 0. A sender that goes back to a step whose voters the recipient
  has forgotten is reported even if it was not one of them.
- **Tests.** `removed_edges_of_step_actors_are_forgotten` in `seqmail/tests/resource_bounds.rs`, and `seqmail/tests/removed_edges.rs`.
