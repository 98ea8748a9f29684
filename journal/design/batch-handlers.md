# Batch handlers

## Problem

A Python call costs more than a module's step, and a vectorized model needs many modules in one array. In Rust,
a batch was expected to save the work around each turn, too.

## Options

| Option | Outcome |
|-|-|
| Columnar state and records, with one cell for a whole batch | Not built. Rollback, `inspect`, export, deltas and checkpoints would each need a second form. |
| A list of ordinary turns that share a call and the received buffers | Chosen, `d0faae5`. Commit, order and rollback are the code of single turns. A binding builds its columns from the list. |

## Rules

- **Splitting.** A failed call undoes all of its turns, and limits each actor to half that length. Only a failure alone counts
  toward a suspension. The limit is kept for each kind of turn, and a repeated turn is always recorded. Otherwise an actor's successful
  message turns would lift the limit of its failing timer, for ever.
- **Size.** A batch closes once its actors' previous turns had 16 MiB of output. Turns beyond 64 MiB in one record are undone and run later.
- **Crashes.** A marker names one actor. The signal of a batch is not counted against it, and a node with any suspect stops batching, so the
  next crash names the right actor.

## What the simulator found

2 of the first 1,500 seeds failed the isolation check: an actor that never returns blocked the others in its call. One call cannot
be divided while it runs. Abandoning it after a timeout would leak a thread at each halving, and would repeat every legitimately long call. So this is a
documented limit, and the simulator's batch handler fails a shared call that has a slow actor, which exercises the splitting.

That was incomplete. A batch also has turns of other kinds, and turns that only save, which finish with the call although they are not in it.
That caused about 3 failures in 10,000 seeds. Such a batch is now [abandoned](../bugs/runtime/k1-batch-hang.md), and the limit is gone.

| Planted bug | Failing seeds of 300 | Properties |
|-|-:|-|
| Actors that a batch skips leave the run queue | 96 | `Liveness`, `ExactlyOnce` |
| A failed call keeps its effects | 29 | `SingleHistory`, `Integrity` |

## Gain

None for the benchmark's Rust handlers: `random` costs 351 ns a vote in batches of 64, and 354 without. The guess was wrong because the
work around a turn is two uncontended locks for 25 votes. The [rest](compiled-routes.md#what-remains) is for each actor and each vote, and a list of turns keeps it.
