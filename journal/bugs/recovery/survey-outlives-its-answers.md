# A paused member reused its finished survey

**Found by** a model that reviewed the design, and shown on real processes by a model that tested racks.

**Symptom.** A member finished its rack survey and was paused. The others continued, and three of them later returned on disk copies from that time. They elected the resumed member, and the cluster stopped.

**Cause.** The survey's result was a flag, which nothing reevaluated.

**Fix.** The consensus records each restarted process when its first message arrives. A quorum that relies on a survey does not count a process that is newer than the survey, and a new process discards the answers of one in progress.

| Option | Verdict |
|-|-|
| Clear the flag at the next tick | Rejected: an election takes less than a tick. |
| Clear the flag at each new process | Rejected: the fifth member of a cold start would depose the leader that four had elected. |

**Tests.** `finished_survey_does_not_cover_later_restarts`, `survey_does_not_cover_a_later_restart`.
