# Fencing a replaced driver

## Problem

The lease was "only for progress", on the argument that the cluster fences an older driver's clients. A host that
was paused inside `on_finish` and resumed after the run had finished truncated `totals.csv` to 0 bytes. Reading the
driver for the same kind of fault found more. A driver that is paused before it connects fences its successor. Its
anonymous client can stop or continue the cluster. A checkpoint takes its number after its cut, so an old cut can
become the newest. A client that a hook connects by itself is never fenced.

## Our own files

| Option | Outcome |
|-|-|
| Check the lease before each write | The pause can come between the check and the write |
| A deadline after which a driver exits by itself | The same, and it makes a timeout decide safety |
| A term in every file name | Every reader must know which term counts, and users read these directories |
| Link or rename each file from a staging directory that the successor removes (chosen) | The file system makes the check and the write one operation |

A rename alone is not enough: an NFS client can use a cached directory under its old name, so the directory is
removed too. An empty file takes its place, because `create_dir_all` would otherwise bring it back. No NFS mount was
available, so this follows from the protocol and is untested there.

## The hooks' files

| Option | Outcome |
|-|-|
| An API for writing files | Breaks every program, and libraries want a path |
| Hand out a symbolic link to `results/`, and remove it | Misses open files and `Path.resolve()` |
| An empty directory for each driver | Loses what a hook wrote before it acknowledged an output |
| A copy for each driver (chosen) | Costs one copy of the results at each new driver |

`results` cannot stay a link, because `tar` and `cp -r` would then archive no results. Replacing a link with a
directory takes two steps, so a second link names the copy that counts.

## Clients

A token in the table would be the usual design. It changes a stored format, and a node that has not heard of the new
table still accepts the old token. Both operations that matter are compare-and-swap already: taking a name, and
changing the run's phase. So the client checks its staging directory between the read and the swap. The check is
process-wide, which covers clients that a hook connects. Each name is registered through the staging directory before
its use, and the successor takes all registered names before it copies the results.

## Testing

The first tests timed out on the old code instead of failing on a value. The replaced driver's output thread noticed
that it was fenced and exited the process before the hook woke. The tests now block that exit in an `atexit` handler.
