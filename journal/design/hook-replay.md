# Matching the input hook's calls

## Problem

A new driver runs the input hook from its start, and must give each read, record and wait its earlier result. Release `b49ea67`
let a hook make any of these calls at any time, from any thread, and guessed which stored value belonged to which call. It ranked
candidates by seven kinds of similarity, from source locations, machine stacks, captured variables and wait counts. That code grew from
469 to 2,711 lines over four rounds of fixes, and still gave wrong results with exit status 0:

- One Python line read both for a timed report and for a score. The score was 40, and 10 after a resumption.
- A pool task's open 5 s wait returned at once, because another task's wait had ended at the same point of that thread.
- Records of tasks that nothing described swapped their values.

The first case cannot be solved: the two reads have the same stack, arguments and position.

## Options

| Option | Outcome |
|-|-|
| More kinds of similarity | Each round of independent tests found new cases beside the fixes |
| The exact call stack | Refuted by the first case |
| Position alone | Right or refused, but a timed report is refused only after a fault, hours into a run |
| Position, with explicit `run.read` and `run.live_client`, and keys in threads | Chosen. The error comes at the first bare read. |

## The rule, and what building it changed

An entry counts if an accepted message follows it in its own file. That one test replaces the markers for the end of a replay, the
provisional entries, and the removal of stale values.

- **A position counts only the messages of the hook's own thread.** With all threads' messages, as before, a read beside a pool has
  another position in each driver.
- **Waits take no index among reads and records,** so a timed wait shifts no value.
- **The plan was to skip an unkeyed wait only if its own thread has accepted input after it.** That breaks
  `for episode in ...: pool.map(send); run.wait_until(...)`, whose own thread never sends: each ended wait is polled again, and hangs if
  its condition no longer holds. Such waits are therefore logged too, and also skipped if another thread's accepted input follows their end.
- **A worker's new message during the replay is ambiguous.** It may be concurrent, or come from a joined pool whose input has grown.
  Refusing it failed unchanged hooks by timing. Blocking the worker instead stalls a worker that varies its order of recipients.
  Treating it as suspect after a change of the code refuses a pool whose thread runs two tasks in a row, after a mere fix of a handler.
  Input may only grow with `--from`, so the log stores each file's number of continuations, and the check applies only across them.
  A first draft compared with the last driver only; the automatic next driver would then have accepted what the first refused.
- **A recorded failure may stay unused.** Otherwise an error that ends a thread, while others send, could never be retried.
- **A wait's exception is recorded like a record's.** Before, a hook that had caught its condition's timeout saw that wait succeed after a resumption.

An unused key shows only when the hook ends, since a slow thread may still use it. So that one error can follow new input.

## Counterexamples from an independent test

Both were silent, and release `b49ea67` had refused them.

- **Input that had grown before an ended wait.** A call with a key skipped the check for a new message of the hook's thread; now no stored
  call is used after one. For a joined worker, the ambiguity above is resolved by blocking after all, but narrowly: a *new* message waits until the other
  threads have reached their stored calls. A faster worker is then only delayed, and a joined one stalls, which is an error. A worker that varies its order of
  recipients is not blocked, since every message that preceded a stored call is known. Workers' reads and records are not awaited, because a work-stealing
  pool could fill all its threads with blocked tasks. The cost: a hook thread that computes for longer than `launch.client_timeout` between
  two stored calls, beside a worker with new input, needs a higher timeout.
- **Two records that an edit exchanged.** A record without a key now stores its function's name, or the names and constants that a lambda uses. Source
  lines were rejected, as any edit above them would refuse the run. Requiring keys for all records at one position would break loops. So a key
  is required only where different functions with equal descriptions come from different call sites, which one driver can see at once. A first
  draft ignored whether the functions differ, and refused a retry in an `except` block.

## Old logs

Versions 1 to 3 are converted into a subdirectory, and the old files stay, so that their release can still finish the run. Their
positions count all threads, and version 2 has no threads at all, so they cannot become positions of the hook's thread. A converted call
is matched by the total message count and its arguments, and refused if another value fits too. Using version 3's stored wait count
to break that tie would resume more runs, and is the guess that exchanged Rust reads.

## Evidence

The generator in `input_log/generated_tests.rs` runs a hook thread and a pool under a seeded schedule, with kills, partial acceptance
and abandoned launches. It requires the earlier result for every call that precedes an accepted message, exactly the ended waits to be
skipped, and no refusal.

## Superseded

The matching and wait rules of `closed-loop-input.md`, its section on `verify_input`, and the `../bugs/input-replay/` entries about swapped records,
timed or progress reads, and skipped or polled waits.
