# One Python call for many steps

## Problem

A model whose weights change in every step cost 10 to 15 times MPI's CPU. MPI makes one NumPy call for 64 modules. We made one for each,
and pickled each. Users could group modules into one actor by hand, and lose their addresses, rollback and export.

All figures are CPU microseconds for one module's step, from `benchmarks/learning` with four nodes on four reserved cores of a busy
32-core Xeon. Equal runs differ by up to 15%, so small changes were judged by their share of a profile.

## Where the state lives

| Option | Outcome |
|-|-|
| Columns for each shard, outside the objects | Not built. Reads, `inspect`, export, checkpoints and the other handlers would each need a second form, and a subset of a shard is not contiguous. |
| **The object stays. Rust copies the declared arrays into a stack and back, into both the array and its saved segment** | Chosen. The handler reaches nothing else, so the save needs no pickle. A retained stack is harmless. The copies take 1.6 µs at 4 KB. |
| The stack becomes the actors' memory | At 64 KB the copies took 16 µs, so [event-sourced values](event-sourced-state.md#stacks) do this. Their checksums catch a write through a retained view. |

A number becomes an array of shape `()`, since a new Python number for each actor would need the pickle again.

## Uneven votes

Padding by default would make `mean` silently wrong, and padding to a stack's longest row would make rounding depend on timing.
So equal counts share a call, and `pad_votes` pads to a power of two, which depends only on the actor. With 200 bytes of state:

| Voters, 25 on average | `handle_step` | Equal counts | `pad_votes` |
|-|-:|-:|-:|
| Always 25 | 70 | 19-20 | |
| Poisson | | 29-33 | 27 |
| Log-normal | 82 | 52-58 | 30 |

## Rows that depend on each other

`mean(axis=0)` or `len(votes.values)` gives a plausible result that varies with timing. A sampled call is therefore repeated on single rows, and on copies of one.

- Mixing suspends the class on that node. An ordinary exception would not do: halving ends in stacks of one, which succeed.
- Mixing needs three of five rows. One is not enough: a six-hour run makes millions of checks, and rounding crosses thresholds.
- Any other difference falls back to stacks of one. At first rounding was tolerated, and the manual called all elementwise operations identical.
  A tester found that `x ** exponent[:, None]` takes another path for one row. Now the user must allow rounding.
- A handler that reuses a buffer overwrote the real results in the repetition, which my own test of retained arrays found.

The tester also found that numbers were converted only at a save, so that results depended on which messages shared one; that two stacked
attributes with shared memory were separated silently; that a mask hid votes from the check; and that a property saw a half-updated actor.

## Each change

| Change | Gain |
|-|-|
| The stack, with bytes as state | 99 to 54 at 4 KB |
| Event-sourced weights | 54 to 43 at 4 KB |
| A worker keeps its `TurnBatch` | Regrowing its buffers was about 7% of the profile |
| Numbers are encoded natively | 7% of the profile with `handle_step` |
| `np.add` without the interpreter | About 2% of the profile |
| A bit mask for changed cells, and no logging of a large patch | 4,310-4,560 to 4,010-4,050 for 1 MB of changed bytes, with the other work of the release |
| Stacks of 384 KiB, 768 KiB, 1.5 MiB and 3 MiB | 118, 111, 112 and 112 at 64 KB. It is 1 MiB. |
| Prefetching the snapshots before the saves | Within the noise. Dropped. |
| Pinning each node to a core | 104-106 to 97-101 at 64 KB. Not built. |

## Results

Three alternated runs of the release build. All digests equal MPI's.

| Modules | seqmail | MPI | Ratio | Target |
|-|-:|-:|-:|-:|
| 6,000 of 4 KB, `handle_step`, against MPI's loop | 92-99 | 31 | 2.9-3.2 | 3.5 |
| 6,000 of 4 KB, `handle_steps` | 39-43 | 5.1-5.7 | 6.8-7.6 | 2.5 |
| 1,500 of 64 KB | 96-105 | 39-41 | 2.4-2.7 | 2 |
| 200 of 1 MB | 787-889 | 386-413 | 2.0-2.2 | 2 |

An event function has since been called once for each row. Two further runs then gave ratios of 8.8-8.9, 2.5-2.8 and 2.1-2.4 for the last three rows.

The first row is met. On this host the previous code took 95 to 114, where the same script now takes 82 to 84. The others are missed.

**What stands in the way.** The targets were set where MPI took 10 to 15 µs at 4 KB. Here it takes 5.5, which leaves 8 µs for 28 inputs, a commit and three
replicas. A model with 200 bytes of state, no sensor, no reduction and almost no arithmetic takes 14. Of the 37 µs in one profile, the handler with its
stacks and events has 11, the save 2, the core's part of the turn 7, the I/O thread 13 and the disk thread 2. Only `memmove` exceeds 3%, with 13% from over ten sites.

The largest single cause is the sensor, whose frames run as far ahead as its recipients' backlogs allow. Each of its votes is then parked, and visited by
every status poll. With 3,000 modules, 100 steps cost 39 and 1,000 steps 51. A driver that stayed four steps ahead took 6,000 modules from 42 to 32, and gained nothing
measurable at 64 KB. The next design is to bound a relay's lead in steps, so that a frame waits once in its mailbox. It was not built: it changes the rules of progress.
