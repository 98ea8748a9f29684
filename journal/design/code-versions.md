# One version of the code in a run

## The problem

A script was edited for the next experiment during `launch`, and then one node was killed. Its launcher started the
edited script. A quarter of the actors added 1,000 instead of 1, the audit passed and the exit status was 0. Nodes
compared only the name and version that the program declares, and nobody changes those for an edit.

## What to compare

| Option | Why not, or why |
|-|-|
| The whole executable file | A test binary has 102 MB, mostly debug information, which also names the build directory. |
| The GNU build id | It is a digest of the debug information too, and not every linker writes one. |
| The loaded sections, without notes | Chosen. |
| Python: the modules that are loaded at the start | Misses an import inside a handler, which each node makes at another time. |
| Python: every `.py` file beside the script | An edit of `analyze.py` would stop a node from restarting, and a script in a home directory has no bound. |
| Python: the closure of the `import` statements, whole packages, and an `ImportError` for the rest | Chosen. It is the same on every node, whatever has run. |
| Python: record a module when a node first imports it | Needs agreement between nodes in the middle of a turn, and takes an edit that precedes the first import. |

Only nodes are compared. A client, `status` and a notebook are other programs by design. Limits and timeouts may
differ between nodes, and `[application]` may not.

The handshake alone is not enough: after a power loss, every node restarts with the edited code, and they all agree.
So the data directory records the code too. Putting the id in the placement table would also cover a majority of
empty disks, but those have no data to continue from.

## Keeping the code

Rejecting the restarted node gives the right result, but the run has then lost a machine for good, and the next
failure stops it. `launch` therefore starts processes from a copy.

- Running the copy as a plain script changes `__file__`, and breaks `Path(__file__).parent / "data.csv"`. An import
  hook serves the saved bytes under the original paths instead.
- `python -m seqmail...` as the starter imports NumPy before the script can set `OMP_NUM_THREADS`. The starter is a file
  that imports only the standard library.
- A worker that `multiprocessing` spawns loads the script from its path. It gets the hook with its preparation data.
- A copied executable loses `$ORIGIN` and what lies beside `current_exe`. The original path is used for as long as it is
  the launcher's own inode. Each process checks its digest against the launch's record, so a race only costs a restart.

## Files that a script reads as it starts

Keeping only the modules left the same fault one step away. With `PARAMETERS = json.load(open("params.json"))` at the top of
the script, an edit of that file and one killed node gave totals of 200 and about 125,000 in one run, with exit status 0.
So did a script that parses the launch's own `config.toml`, and an experiment that `runpy.run_path` or
`spec_from_file_location` loads.

| Option | Why not, or why |
|-|-|
| Compare the values of the script's globals | A start time, a host name or a process id differs in correct programs. |
| An audit hook on `open` | It cannot be removed, is also called for every `id()`, and cannot redirect a read. |
| Keep every file that is read | Data sets are large, and a cache that the first process builds would change the code's id. |
| Let the first node pin each file, outside the id | A fix of the file after a failure would silently have no effect. |
| Wrap `open` until `app.main()`, and add files with a configuration's suffix to the code | Chosen. They get the copy, the comparison and the upgrade flags of modules. |

The launcher starts as a plain script, so it records only from `import seqmail` on. A node starts from the copy and sees
every read, so it refuses an earlier one. Native code that opens a file itself is not seen, and neither is a Rust program.

## Other files, and environment variables

`np.loadtxt("rates.txt")` and `os.environ["RATE"]` had the same fault. Files now count whatever their suffix. A data set is not copied:
its digest is part of the code, so a change stops the node and names the file.

- The wrong assumption was that replacing `builtins.open` sees every read. `numpy.loadtxt` keeps the function from its own import, so every
  dictionary that holds it is now updated.
- A cache that the launcher writes and the nodes read is in no copy. A file that appears later, and that `glob` finds, is in none either.
  The copy records what the launcher wrote, and when it started ([the first rule](../bugs/launcher/restarted-node-reads-other-startup-files.md) used only the modification time). The next launch reads the cache, and so has
  [another id](../bugs/launcher/own-cache-blocks-resume.md). Treating written files as code was rejected, because logs differ in every process.

| Option for variables | Why not, or why |
|-|-|
| Keep the whole environment | Most of it describes one host, and it holds credentials |
| Wrap `os.environ` until `app.main()` | Misses a read in a handler, and one before `import seqmail`, where scripts set `OMP_NUM_THREADS` |
| Find `os.getenv("NAME")` in the syntax tree | Misses a helper function |
| Any string literal of the code that names a variable that is set | Chosen. It has no state, and gives each process the same answer. A name that a library builds is missed. |

Comparing digests alone would stop a requeued job whose shell differs, so the copy holds the values. A node does not compare a restored
value, because `os.environ["FLAGS"] += ...` changes it again in each process.

## One rule for startup files

Rules by modification time and by presence each failed in both directions ([the bugs](../bugs/launcher/startup-files-are-judged-by-time.md)). Now the launcher records the digest of every file that it
has read or written, and another process is compared by what it *observes*: it differs if it reads other content, reads a file without a record, or lists or tests a path and misses an input.

| Option | Why not |
|-|-|
| Each process reads exactly the launcher's files | The launcher reads a source and its nodes the cache, and a background thread gets further in one process |
| Wait for threads at `app.main()` | A thread may poll forever |
| Serve `r+` from the copy | A write would change the copy, or be lost |

Two kinds of file have no record, and pass by their change time: one that a rename or native code made during the launcher's start, and one that its background work had not reached.

## Changed code at the next launch

Keeping the old code silently is right for an edit that was meant for another experiment, and wrong for a fix: the user
would believe that the results have it. Refusing is right for both, unless nobody is there. So an interrupted run is
refused, and a Slurm requeue or a rejoining host keeps the copy. After a failed handler or hook, the documented remedy is
to fix the code and launch again, so that is taken as deliberate.

The flag names the old id and is no boolean, because a flag stays in a job script and would then admit every later edit.

## Shared file systems

Two journals on one NFS or Lustre server are one copy. `launch` warned for NFS only, and `node` not at all. `statfs` gives
one number for all FUSE file systems, so the type comes from the mount table. Unknown FUSE types count as shared, because
GlusterFS, CephFS, DAOS and the object stores outnumber the local ones. A list of local kernel types instead would refuse
every file system that it has not heard of. Clusters without disks exist, so a flag accepts the risk.
