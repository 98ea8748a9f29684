> Partly superseded by [finish](finish.md).

# Vote delay

## Problem

A strict step waits for the slowest node's turns, commit and frames, and these do not overlap with the next step.

## Declaration

| Option | Outcome |
|-|-|
| `d` votes before the first step | Existed. The model's code depends on `d`, and a refusal can leave a recipient with some of them. |
| A constant of the type | Not built. The delay is a parameter of a run, and parameters arrive as messages. |
| `set_vote_delay` on the sender, for each recipient type | Chosen. The runtime repeats the first vote, so the handlers do not change. |

## A wrong guess

The numbering already had leads, so the delay seemed to need nothing else. The simulator deadlocked in three scenarios.
A pair could be paused or held from two pending votes, and with a delay of `d` each edge of a cycle has `d`. Every actor
then waited for room that only its recipient's step would make.

Letting a paused sender run `d - 1` more steps fails on paper: the votes in a cycle are conserved, so the pause never ends.
The recipient must know the delay. A delayed vote therefore has it in its header, for about two bytes, and a pair may
have `d + 1` votes pending. A run may likewise finish with `d` votes in each pair.

## Gain

`bench --profile lock-step --vote-delay D --duration 5`, 8 nodes on one shared host at a load average of 10 to 30, alternating:

| `D` | Steps/s |
|-|-|
| 1 | 46, 29, 40 |
| 2 | 56, 37, 61 |
| 4 | 61, 70, 65 |

Four of the six delayed runs stalled after the measured window and so failed their verification. The benchmark's cell sent its
withheld votes in one step without their step numbers, which it now passes. Separate machines were not measured.
