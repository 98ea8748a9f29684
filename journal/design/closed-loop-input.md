> Partly superseded by [hook-replay](hook-replay.md).

# Closed-loop input

## Problem

A new driver runs the input hook from its start and skips the accepted messages. A hook that read an action and
computed the next observation from it got the latest action at every skipped step. The digests refused that, the error
recommended `verify_input = false`, and the run then ended at 2046 instead of 1910. A hook that only collected a score
after each episode got wrong scores with no error at all. Requests were repeated.

## Options

| Option | Outcome |
|-|-|
| Make the environment an actor | Right, and possible before. Simulators often cannot be pickled. |
| Let the hook save and restore its own state | The same limit, and a second cut to align with the cluster's |
| Only an explicit `record(function)` | The hook that collects scores stays silently wrong |
| Refuse any read that a send follows | Safe, but it breaks hooks that only print progress |
| Record every read, with `record` for other values (chosen) | Existing hooks become right unchanged. A large state costs disk space, which `record` avoids. |

A value is replayed only if accepted input follows it. Any other may come from after the checkpoint that was
restored, and nothing in the cluster depends on it. Values share the digests' file and sync, so they add no sync.

Values are keyed by the earlier messages, the arguments, the call site and the waits, not by one sequence number.
With a sequence number, a hook that prints a state every five seconds would shift all later values.

## Requests and outputs

Recording a reply like a read does not work: the reply is consumed before its record is durable, and the request must
not be sent again. A request is now an input message with a numbered reply handle, so it is skipped and verified as
any other. Replies and outputs to the hook form one numbered stream, which the code for `launch-results` already
stores in files of 1 MiB before it acknowledges them. It needs no sync for each step.

`client.request` in the input hook is refused instead of rerouted. Runs of the previous release counted those
requests under another name, and a query in a timed loop cannot be repeated in the same sequence.

## `verify_input = false`

It now only lets a run without digests resume, once: the first new file lists those counts as unverified, and a read
before their end is an error. No option skips a comparison.
