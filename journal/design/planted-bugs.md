# Planted bugs as named points

Supersedes the use of `scripts/planted-bugs` in `../bugs/testing/found-by-scenarios.md` and `fault-harness.md`.

## Problem

The 47 planted bugs were text patches. Each needed its own build of the core, so CI checked only that they applied, and
any edit of a patched line broke that check. Three regression tests pinned seeds, which a new schedule redirects silently.

## Options

| Option | Result |
|-|-|
| Patches | A build of two to three minutes for each bug, on a loaded machine |
| An environment variable | The core would do I/O, and one process could not run a control |
| A thread-local value behind a feature | Chosen. One build has all bugs, and a normal build has the constant `false`. |

## What catches them

Wrong guess: that seeds would do for nearly all. In 25 s of one loaded core, they caught 26 of the 43 bugs that were tried first.
The missing epoch check had earlier needed 1,624 and 2,138 seeds. Existing scenarios caught most of the others within seconds, whatever the schedule.

The scenarios that were tried missed three: the missing epoch check, the ack of an old lane, and a standby that is ahead of the commit.
Unit tests catch those. The test of the epoch check covers a primary's reports only, and not the check of the sender's role that the bug also removes.

`AbsentActorBlocksCreator` and `HeldInputDeadlock` are still left to seeds, and needed 1,317 and 1,815 of them, or 8 and 11 minutes of one core.
Before a change of the step models they had needed 291 and 27. They should get scenarios.

## The pinned seeds

Two of the three fixes became planted bugs, which shows that their new scenarios reach the situation. The third fix, which took
the answer to a dial as evidence of a replaced disk, had been removed from the core since, so its seed no longer tested it.
