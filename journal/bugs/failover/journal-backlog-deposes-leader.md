# A journal backlog left the controller without a leader

**Found by** the simulator, in the `--step-models` seed 86400665.

**Symptom.** For 90 s after the last fault, each leader resigned, and elections took up to 40 s. No sync took over 28 ms.

**Cause.** Journal files of 4 KiB limited each disk to about 450 kB/s, and large votes queued up to 12 MB. The controller's entries waited in
that queue, and three rules judged by the age of an entry: after 2 s a member counted as stalled, after 1 s a leader that its followers had
overtaken resigned, and after 5 s a candidate stopped counting votes. Each new attempt queued behind the same backlog.

**Wrong guess.** The seed's earlier short write plays no part.

**Fix.** A disk is stalled only if it completes no write at all. A candidacy lasts while a vote is queued on a working disk. A leader with a
working disk resigns only once it has waited three times as long as its followers. The seed now has one leader throughout.

**Rejected.** Letting the controller's entries overtake the queue. An entry's number is its position, and a long entry cannot be interrupted.

**Cost.** None measured. A table change still waits for the queues of a quorum, up to 24 s in that seed.

**Tests.** `leader_stays_while_the_journals_of_its_quorum_have_a_backlog`, `long_write_queues_do_not_prevent_an_election_or_depose_the_leader`
and `leader_with_the_only_long_write_queue_steps_down`.
