# The held steps of a continued run

Supersedes the details of the hold in `finish.md`.

## Problem

The first hold treated the run's own `on_continue` and the earlier hooks as two mechanisms, and inferred the rest in memory. An independent test found
four ways for equal forks to differ with status 0, and one wrong refusal:

| Case | Cause |
|-|-|
| A model with timers and no step actor | It was not held |
| A fork of a fork that was interrupted in `on_continue` | An earlier hook's first new message released the steps |
| A killed fork, and a refused one, with deferred earlier input | Deferred messages bypassed the release and its marker |
| A caused message that waits for room | Only the hook's own queues were checked |

An earlier hook's last `request` or `receive` also released the steps after 3 s without a message, so a stall could change the result.

## The rule

1. Every continued run with `on_continue` is restored with its steps and timers held.
2. Each `on_continue` of the chain has a held part, with the same code in its own run and in later ones.
3. After that part, an earlier hook releases the steps only if it needs them. The record of that is written in the one function that every new message passes.
4. A held part fails if it leaves blocked work that was not there before it.

## Options

- **Blocked work: compare queue lengths.** A hook that makes room and causes a message can leave the length equal or lower. The number of each queue's last
  message is exact.
- **Keep the earlier blocked work in memory.** The failed launch writes a checkpoint, and the same command would then take the blocked message for an earlier one
  and pass. So it is stored with the input log, which a fork inherits. It is cleared before the release, as the steps then change the queues.
- **Refuse any blocked work.** It needs no record, but refuses every fork of a run whose sensor is ahead of its model.
- **The last receive: acknowledge, and look for queued outputs.** That would write a file for each check. A cut has the client's acknowledged and
  queued counts, whose sum is all that can arrive without steps.
