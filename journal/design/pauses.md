# A pause is one durable state

Extends [step-control](step-control.md) and [held-steps](held-steps.md).

## Problem

A round of tests by models found 15 bugs around pauses, after three earlier rounds of single fixes. They had three causes.

| Cause | Effect |
|-|-|
| A client read a limit, replaced it with a freeze, and wrote something back | One client undid another's limit, and a killed one left the steps frozen |
| The limit and the held timers were two requests, and a restore repeated only the first | Timers fired in a resumed pause, and before `on_continue` |
| "Waits for room" was a state of flow control, which a failover or a restore resets | A sensor ran on for a time that depended on the host, so equal forks differed, or its queue was blamed on the pause |

## The rule

1. An owner's state in the table is its step limit, whether timers are held, and the *held senders*. One request replaces the limits of all owners, if their version is unchanged.
2. A client's change has an absolute target. It waits for the client's earlier sends and for the pause's messages, confirms the session with a commit, and swaps only if the limit is
   still the one that it has checked. It raises the version even without a change, which voids a swap that a fenced client has prepared.
3. A client's freeze is an entry beside the limits, with a random id and a lease. The swap ends it, and fails if it has expired.
4. A pause holds the actors that waited for room at its start: their `wake_when_room` timers for those recipients and, if they had queued messages, their messages. A checkpoint stores that set.
5. A launch's restore holds steps, timers and those senders. The hook's last change replaces that hold in one request: with the stored pause, or with a hold that lasts until a cut shows an actor below the limit.
6. Only the thread of `on_continue` ends its hold. Every wait that no turn can end fails and names its cause.

## Options

| Question | Option | Outcome |
|-|-|-|
| Which senders a pause holds | None, with a more lenient comparison of queues | The fork's message still reaches the sensor at a varying frame |
| | All `wake_when_room` timers | A dispatcher that forwards a parameter with retries would not finish within the pause |
| | Timers that were set before some time | Depends on clocks |
| | **The actors in the pause's cut** | Chosen. At first it held each of their `wake_when_room` timers, which hung a hook that waited for one to another recipient. |
| What a restore holds | Every message, until the hook's replay knows the pause | A progress request through `live_client` would hang in the replay |
| | The hook's limit from the manifest | A live cut races with a change, and a limit that is too high cannot be undone |
| | **The senders from the manifest, and the limit from the replay** | Chosen. A stale set only delays an actor until the replay replaces it. |
| What a continuation holds, from a checkpoint outside a pause | Every retrying actor | The first version. A dispatcher that was forwarding a parameter would have finished after the next step. |
| | **Those that wait to send votes, or to an actor without steps** | Chosen. Holding a vote changes no step's input. Finding relays by their queues missed those that kept up. |
| The freeze of the hook and of snapshots | A lease, as for clients | The freeze must outlast a driver that dies between its check and its marker. Those owners have one writer, so they keep the freeze in their own limit. |
| A lease that a long cut outlasts | A renewing thread | Not built. The lease starts at 10 s, and doubles with each attempt that outlasts it. |
| A repeated `advance_steps` | A flag in the table | It cannot cover an error after the pause is stored, and merges the calls of two clients |
| | **The client remembers a failed call** | Chosen. The subcommand has no memory, so it refuses a limit at which the run has not paused. |
| Two clients' `advance_steps` with one target | A freeze as the token of each call | It costs a commit for each call, and an expired one looks like a swap |
| | **The call's random id in the table** | Chosen. It also tells a repetition whether its first attempt has set the target. |
| Another thread of `on_continue` needs steps | Release them after a timeout | The result would depend on that timeout |
| | **Fail after `launch.client_timeout`** | Chosen. The hook must call `release_steps` first. |
| An endless chain at the limit | Time out after any `timeout` without a step | It would fail a long queue that drains |
| | **Count the time in which messages are handled and the queue reaches no new minimum** | Chosen. One interval counts at most 5 s, so an outage is no chain. Each round of jobs has its own minimum. |

## Costs

- A named client's change takes one more commit, for its session. A pause with blocked senders takes one more cut, and its end no longer waits a second for them.
- The table and the manifest grow by a few bytes for each blocked sender, and a fork or continuation from a checkpoint outside a pause reads its counters once more.
- A message to a relay that waited for room now always fails in that pause. It used to pass if a restore happened to drain the relay's queue.
- The hook's changes have new entries in the input log, which their signature tells from those of version 4. `fixtures/pause-4.tar.gz` has the old ones.

## Not fixed

- A snapshot can precede a start that [the hook makes much later](../bugs/steps/snapshot-precedes-component.md).
- An old input log has only a digest of each limit, so a step type cannot be removed from a run of version 4 whose hook has set limits.

## Test

`test_generated_pauses.py` generates hooks with timers, blocked senders, threads and a second client, interrupts them at random calls, forks or continues them, and compares with a serial computation.
