# Two generations ran side by side, and `status` said `healthy`

- **Found by** a tester of the area `admission`, which was a model, as part of `declaration-skips-survey.md`.
- **Symptom.** 26 s after a partition had ended, neither history had reported the commits that the other lacked.
- **Cause.** Tables are compared only over a link, and an admitted node dials only the members of its own table. The other history's nodes were lost
  or unknown there, and one that answered a dial under another id got no link. `status` called a node `up` if its own table did, and dropped the
  answer of a second process of one id.
- **Fix.** After a generation has started, controller members probe the listed addresses without a member that is up, and open a link to a node of
  another generation. The existing comparison then records the lost commits. Independently, `status` says `degraded` for an admitted process
  of another generation, and `failed` for one that knows of a lost commit, even if no controller has recorded it.
- **Rejected.** An ordinary dial as the probe. A member that is listed under another spelling would lose its link to each one.
- **Also found.** The test at first passed without the probe. A member that had received a declaration of itself never ended its survey, whose dials
  connected the histories. It now ignores that declaration.
- **Cost.** At most one handshake a second for each controller member.
- **Limit.** Histories whose cluster files share no address do not meet, and `status` sees only the addresses of its own file and table.
- **Tests.** `histories_with_separate_commits_meet_and_report_the_loss` and `a_process_of_another_history_is_never_healthy`.
