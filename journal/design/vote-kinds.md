# Which messages are votes, and which step an old actor has

Supersedes the fixes in `../bugs/steps/gained-step-handler-shifts-votes.md`, `../bugs/steps/gained-voter-group-shifts-votes.md`, `../bugs/steps/two-gained-handlers-shift-votes.md`,
`../bugs/steps/two-upgrades-count-messages-as-votes.md`, `../bugs/steps/message-between-upgrades-repeats-steps.md`, `../bugs/steps/former-voter-group-escapes-refusal.md`,
`../bugs/steps/queued-messages-become-votes.md`, `../bugs/steps/old-step-actor-takes-stale-votes.md` and `../bugs/steps/paused-old-actor-restarts-steps.md`.

## Problem

A delivery stores no kind: the recipient's voter groups decide whether it is a vote. New code could change those on running journals, and
each primary then inferred from its own shard what the earlier code had meant. Five expected failures showed a queued message that changed
its kind, and two an old actor that ran steps without numbers. A shard never sees the other end of a pair, so no inference could be complete.

## Options

| Option | Result |
|-|-|
| A kind bit in each delivery | Not built. Steps and flow control count a pair's pending messages as votes, so the hot path would need two counts for each pair. |
| More inference in each shard | The earlier state. Nine fixes left those seven cases, and every sending turn looked up a record of its sends. |
| Freeze the relation, and change it only in a restore | Chosen. A restore reads both ends of every pair while nothing runs. It adds nothing to a turn. |

The record is in the placement table, the data directory, the handshake and the checkpoint's manifest. Each keeps the types that the code no longer
registers, or removing a type and adding it again would escape the check. The manifest is the union over all primaries, since an empty disk
knows only its own code.

The first design put it in the table only at a restore. A type that one node had registered was then forgotten with that node's disk, while
its queued messages were replicated. A node now runs no turn until the controller has recorded its types. The table of an earlier release
gets them once every shard has restarted, for the reason below.

## Old data

- **Format 3** has each sender's kinds, so its first start and its restore are checked. That release set the flag when code added a group, and
  never cleared it. One sender of ordinary messages therefore outweighs all others.
- **A node sees only its own shards.** The first design recorded the groups at a node's first start. If only the replicas of one shard
  refused them, the other nodes would then refuse the earlier groups, and no program could open the cluster. So the record stays
  provisional until every shard has a replica that was admitted since that start.
- **Formats 1 and 2** trust the program. Handled messages of a voter group were then votes, so an actor without voters that has some is paused, and
  its step is unknown. The restore's guess from the file's version and from other actors is gone: it restarted a fully paused model at step 0.

## `skip_to_step` as the remedy

Wrong guess: that the call alone would do. A rewired cell has already voted for its next step, and after a skip its first vote in a step gets
a lead of 0, which repeats that vote. Second wrong guess: that the outbound counts beyond the step give the lead. They do only for an edge
from step 0, and an independent test stalled a rewired ring. That inference is deleted: the actor declares a delay, or passes each step.

The mistake behind this and two other finds was to treat the step at the upgrade as an actor's first step. `StepOrigin` now distinguishes them.
After an upgrade no layer is detected, and a vote for an earlier step is an error, since that step has run and was not skipped. Only a later
skip names steps as skipped. The enum replaces a `bool` of format 3, and has the same encoding for those two values.

Equal counts do not prove that an actor was never rewired. A Python state has its step count, so the migration compares the two.

A skip to step 0 changed no stored step number, so it did not start a scan of the votes that had arrived unchecked. It now does.

## Repeated votes of forgotten voters

Senders marked a vote that might repeat one of a reclaimed pair, which took three counters and a check for each vote. It fed only a warning,
because a correct, ignored voter can send the same bytes. Such a vote is for a step that has run, so it changes no result. The tracking is deleted.
