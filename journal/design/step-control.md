# Step limits for users, snapshots and forks

Extends the step limit of [finish](finish.md). The hold of [held-steps](held-steps.md) stays.

## Problem

A researcher could not run to a step. A new learning rate landed on steps 84 to 121, `checkpoint --stop` left the modules at two or three
steps, and each checkpoint replaced the last.

## One limit, or one for each owner

The table had one limit, which each new driver reset. A user's limit must outlast the driver, and up to five parties want one at once.

| Option | Outcome |
|-|-|
| The driver writes the minimum of all | A successor does not know the hook's limit until its replay gets there, and would overwrite an operator's pause |
| A slot for each owner, and nodes take the minimum | Chosen. Without limits the table has the same bytes as before. |

A snapshot limit is always set, so "limited" could no longer mean "delays are not reported". Only a hold, or a reached limit of a client or hook, now hides them.

## When a run is paused

"No step is ready" also holds between a clock's ticks, and before a sensor's frame. "Every actor is at the limit" never holds for a slower type
under one common limit. We first allowed for that, and each version returned early for some program:

| An actor below its limit counts as paused if | Broken by |
|-|-|
| It lacks the vote of a held actor | A voter that votes from its timer |
| And that voter has no timer | A third actor's timer, which makes the voter vote |
| And no actor has a timer (not built) | Nothing known, but one unrelated periodic timer would change what a limit means |
| **Never** | Chosen. A slower type states its own limit, and the timeout's error says so. |

An actor without voters counts too if it has a vote for a step below the limit that the finish would not let stay, since a timer may still start it.
Reducers count only through their recipients: a broadcast's are far ahead. The cost is that actors of one type with different rates cannot pause.

Only a cut shows this, and a cut of 300,000 actors takes seconds. So a wait polls the nodes' status, and takes a cut once some actor is at the limit
and the step counters stand still.

## Replay in a hook

A successor that repeats `run_to_step(100)` and a read, while the actors are at step 300, must get the old state. A recorded read counts
only if accepted input follows it, and a hook that single-steps sends none.

| Option | Outcome |
|-|-|
| A file with the number of changes | Wrong after `--abandon` and in a fork, where the cluster is older than the file |
| The limit in the checkpoint's manifest | A live cut races with a change, and the reads still do not count |
| Each change is an input message to a client of its own | Chosen. The cut contains the count, and the input log needs no new rule. |

The message is empty, and the limit is the argument of a recorded call after it. So a limit that no input has followed may differ, as
`run_to_step(step_count)` does in a longer run. A restore always starts frozen, and the replay sets the last limit again.

## Changed parameters in a fork

`on_continue` follows all input of the earlier hooks. With streamed input that is the end of the run, or the snapshot's step if the frames happened
to be accepted: the step would depend on timing.

| Option | Outcome |
|-|-|
| Run the held part of `on_continue` first | A hook that also sends further frames there would put them before the remaining ones, silently |
| A new hook, `on_fork`, with its own sender and log | Chosen. Its messages have no position among those of `on_start`. |

Which parameters does the continuing `on_start` get? With the origin's, `--set step_count=2000` hangs and `--set noise=0.5` is silently ignored. With the new ones,
a start message that carries the learning rate differs, which is an error with a remedy. We chose the error.
Only the keys that `on_fork` names are reverted for earlier messages. Reverting every changed key hid one that `on_fork` did not send.

### A hook that undoes the fork

The hook must repeat the old messages and then send new ones. It first got the old values from `parse_original_parameters`, and independent tests then got the origin's result from a fork three times.

| Option | Outcome |
|-|-|
| That call returns the new values once the snapshot's input is repeated | Misses a value in a variable |
| Refuse a later message to a recipient of `on_fork` until the hook calls it again | Misses a relay, and a call that is made for another key |
| Do not compare the messages that a hook marks | Not built. A second changed key in such a message is ignored, and adding a mark needs a new origin. |
| Run the hook twice, with the old values to compare and the new ones to send | Not built. It needs two processes, since a global can keep a value, and a way to abort the first. |
| **The hook has only the new values. The old ones reach only a function that builds one message.** | Chosen. A stale variable cannot exist, and a plain send of a changed value fails the comparison. |

`send_with_parameters` needs a pause. Otherwise a snapshot could hold its message in a queue, behind streamed input, and the old value would arrive after `on_fork`.
A fork of a continued run can interrupt the hook of an earlier run, so that hook gets the fork's changes too.
Two paths still kept an old value under a new label: a continuation without `on_continue` whose value equalled that of the hook's first messages, and a failed fork
that was repeated with another value after `on_fork` had run. A key of `on_fork` may now change only where a hook sends it.

## Three pauses that were none

The same test found three paths that promised an order and did not wait for it.

| Path | Effect | Rule now |
|-|-|-|
| A snapshot waited only for steps | An actor whose start message was in flight got a fork's change 5 steps early | It waits for messages too. Those of clients to actors without steps do not count, or a slow sensor's whole queue would. |
| Only `run_to_step` recorded a pause | After `set_step_limit(20)`, a relayed change landed on step 26 | Raising a limit takes a cut, and waits for messages if an actor is at the old one |
| An actor at its limit held its waiters | Its timer still owed a vote, and the next layer stayed at step 0 | [Every actor must be at its limit](#when-a-run-is-paused) |

## Measurements

3,000 Python actors with 25 voters each, on three nodes that shared four cores of a busy host, in a build with debug assertions. Three rounds, alternately:

| | Round 1 | 2 | 3 |
|-|-|-|-|
| Steps a second without a limit | 56 | 42 | 46 |
| Under a distant limit | 40 | 55 | 50 |
| Through a 3 s `advance_steps`, with its polls and its pause | 44 | 37 | 37 |
| `pause_steps`, in seconds | 0.69 | 0.26 | 0.29 |
| `advance_steps(1)`, median of five | 0.31 | 0.28 | 0.29 |

A single step takes at least two cuts, two table changes and several status polls. It was not profiled, and nothing larger was timed.

Eleven runs and a fork of each took up to 18 random kills of the driver, nodes and launcher, signals and pauses. All results, outputs and snapshots equalled a serial computation.

## Not done

The hold of `on_continue` could be a pause of the hook, but its rules concern the earlier hooks of programs that set no limit. They share only the test for blocked messages.
