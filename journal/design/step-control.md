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

"No step is ready" also holds between a clock's ticks, and before a sensor's frame. "Every actor is at the limit" never holds for a slower type.
So an actor is *held* if it is at its limit or lacks the vote of a held one, and the run is paused once every actor with voters is held. An actor that
lacks input instead is an error after a timeout, because a message would reach it at an earlier step than the one that was promised.
Reducers count only through their recipients: a broadcast's are far ahead.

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
The first `parse_original_parameters` returned the first run's whole section, so a plain `--from --set learning_rate=0.5` exited with 0 and changed nothing. It now reverts
only the keys that `on_fork` names. Reverting every changed key hid one that `on_fork` did not send.

### A hook that undoes the fork

An independent test forked at step 0 with a new learning rate, and got the origin's result: `on_start` sent the original rate after `on_fork`. A schedule does the same at any step.

| Option | Outcome |
|-|-|
| Refuse step 0 | Leaves the schedule, and the first snapshot of a continued run |
| Refuse a message whose bytes the hook has sent before | Misses a halved rate |
| Make `parse_original_parameters` a recorded call | Right values, but a call that is added to fix a hook needs a new origin |
| It returns the new values once the snapshot's input is repeated | Chosen. The counts of that input are stored once for each fork. |

That does not reach a value in a variable. So a later message to a recipient of `on_fork` is refused until the hook has read the parameters again. It also refuses a
constant, which costs one call. It misses a hook that reaches the actor through another relay than `on_fork`.
Refusing every later message would cover that, but also refuse each frame of a hook that streams input, so the bug is open.

A fork of a continued run can interrupt the hook of an earlier run. That hook kept its own parameters and undid the fork, so it now gets the fork's changes too.

## Three pauses that were none

The same test found three paths that promised an order and did not wait for it.

| Path | Effect | Rule now |
|-|-|-|
| A snapshot waited only for steps | An actor whose start message was in flight got a fork's change 5 steps early | It waits for messages too. Those of clients to actors without steps do not count, or a slow sensor's whole queue would. |
| Only `run_to_step` recorded a pause | After `set_step_limit(20)`, a relayed change landed on step 26 | Raising a limit takes a cut, and waits for messages if an actor is at the old one |
| An actor at its limit held its waiters | Its timer still owed a vote, and the next layer stayed at step 0 | It holds them only without a timer. With a periodic one, slower types need their own limit, which the error says. |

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
