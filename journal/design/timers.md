> Partly superseded by [bugs/runtime/backward-clock-step-stops-timers](../bugs/runtime/backward-clock-step-stops-timers.md).

# Timers

## Many timers on one actor

100,000 due timers on one actor got every node evicted. Each firing scanned the list, wrote all of it to the record, and waited for
a round of late timers, which is a commit.

A record now has only the changes, and more than eight timers are indexed by pacing kind and due time. One index by due time would
rescan the paced timers that lack room for each other timer that fires. Timers that wait for one recipient each can differ, so the
search remembers how far it got under one admission snapshot. Only a timer that renews itself, or an outbox that is an eighth full,
still waits for a round. 100,000 timers take 0.31 CPU seconds on three nodes, and a million take 5.9. A standby's delta still lists
all timers of a changed actor, once a second.

## Clocks that differ

A relative timer was stored as a Unix time, so a move to a machine whose clock was minutes off changed its delay by as much.

| Option | Outcome |
|-|-|
| Start the delay again at each takeover | A timer of an hour might never fire. Kept only as an upper bound. |
| Ask the old primary at the takeover | It is usually dead. |
| Stamp each record, and let each replica journal its own offset | Costs every record, and a queued frame looks like a slow clock. |
| One cluster time | Needs a leader for clocks, and changes what `set_timer_at` means. |
| The primary measures its replicas with a round trip, and records offsets above 50 ms in the shard | Chosen. With synchronized clocks it records nothing, and the offsets survive a power loss. |

A clock that steps back while its machine runs the actor delays the timer. For a step ahead, see `../bugs/runtime/clock-step-fires-timer-early.md`.
Timers of format version 1 all count as absolute.
