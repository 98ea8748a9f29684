# Child processes of handlers and hooks

## Problem

A handler used a `ProcessPoolExecutor`, and its node was killed. The forked worker lived on with the listener,
the peer sockets and the data directory's lock, so every restart failed with "the port is already in use". It
had also inherited the launcher's ignored SIGTERM, so `terminate()` did nothing.

## Descriptors

| Option | Outcome |
|-|-|
| `O_CLOEXEC` | Already set, and no help without `exec` |
| `os.register_at_fork` | Misses a fork in Rust or in a C library |
| A `pthread_atfork` handler that closes them | The child later drops its copy of a client, and closes another file with that number |
| The same handler, putting `/dev/null` in their place (chosen) | One lock for each socket that opens or closes, and nothing for a message |

## Signals

The launcher still starts nodes with the stop signals ignored, because a handler cannot be installed before
`exec`. The node then replaces that with [a handler](../bugs/input-replay/signal-poisons-stored-record.md). `exec` resets a handler, and a fork
handler does the same. The cost: a scheduler's signal to every process now ends a pool's workers, as it would
without seqmail.

## Ending with the node

| Option | Outcome |
|-|-|
| The parent-death signal in each child | Fires when the forking *thread* exits, and idle worker threads do. `vfork` and `posix_spawn` run no fork handler. |
| The launcher calls `killpg` | Misses a launcher that is killed itself |
| A guardian process for each node | Works, with twice the processes |
| A pipe with `O_ASYNC` and `F_SETSIG(SIGKILL)`, whose owner is the node's process group (chosen) | The kernel kills the group when the launcher drops the pipe or dies |

A node that is started by hand may share its process group with a script or a pipeline, so it must not kill
that. It gives each forked child a pipe of its own. The first version gave all children one pipe, but older
kernels signal a pipe's other readers whenever one closes, so one worker's exit would have killed the rest. A
program that such a node executes has none of its descriptors, and is left to the node's supervisor.
