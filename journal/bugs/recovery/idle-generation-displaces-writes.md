# An idle generation displaced one with client writes

- **Found by** models that tested the areas `survey` and `branches`.
- **Symptom.** Each half of a cluster was wrongly told that the other was lost. When they met, the idle half won in 2 of 5 runs. All five
  reported `failed`, and the displaced journals stayed on disk. One wrong declaration beside an old disk has the same effect, and is still open.
- **Cause.** A takeover raises a shard's floor, which counts as a commit, so the random generation number decided.
- **Fix.** A generation starts idle. A primary withholds a response that confirms new sends until the controller has ended the idleness and that
  table is on its disk. If both tables have commits, the one that alone has confirmed sends wins. The mark is the index of the generation's
  fork, so no stored format changes, and a generation of an earlier release counts as having sends.
- **Rejected.** Marking the table when a send arrives: one that is in the journal at the partition commits with the takeover, and never arrives again.
  Marking it when a session opens: a client that only reconnects would make the idle half count.
  The fix avoids that only for a client process that survives: see [the open case](connect-ends-idleness.md).
- **Found on the way.**
  - The first version left the winning half out of its own table. It had merged the floors of the generation that it then rejected,
    and reported them as lost commits. Frames of a later generation are now fenced until the node has adopted it.
  - A node journals floors up to 200 ms late, so one that crashed could join the other history without a report. It now also reports the floors of its
    replaced table.
  - A rejecting node without a quorum would have left the idle half serving without `failed`. It now has that half's controller record its floors.
- **Cost.** The first send of each generation, or the first new client of a name that has sent, waits for one controller commit, and so for a quorum.
  Later responses of its shard wait behind it.
  A link that carries shard traffic ahead of a new generation's table is reset once.
- **Failed attempt.** The rule at first also covered an old disk. That disk is a complete replica in the winning table, so it rejoined, and the takeover
  fetched its copy for the later epoch, which overwrote the sends. The rule now applies only if no complete replica has joined the other history.
  A fix needs takeovers that disregard a copy beyond a generation's fork, and evidence of sends within the epoch of the copy.
- **Limits.** If both halves have confirmed sends, the later one continues and the loss is reported. The idle half's takeovers are still reported as
  lost commits, because its actors may have run.
- **Tests.** In the simulator, `idle_generation_does_not_displace_one_with_accepted_sends`, `idle_generation_reports_the_commits_of_a_node_that_rejects_it`
  and `displaced_generation_reports_a_send_that_it_confirmed_just_before_a_power_loss`. On sockets,
  `idle_generation_does_not_displace_an_earlier_one_with_accepted_sends` and `generations_that_both_have_accepted_sends_report_the_loss`.
  For the old disk, `replica_that_returns_with_accepted_sends_replaces_an_idle_generation` is expected to fail.
