> Partly superseded by [fork-and-direct-writes](fork-and-direct-writes.md), [child-processes](child-processes.md), [bugs/launcher/repeated-link-on-nfs](../bugs/launcher/repeated-link-on-nfs.md) and [bugs/checkpoints/partial-checkpoint-file](../bugs/checkpoints/partial-checkpoint-file.md).

# An independent check of tests, assumptions and protocol changes

A model that wrote none of the code read it against what it relies on, and read every change since 732de96
to an existing test or to the protocol. "Read" below means no more than that: nothing here ran on NFS, or
through a real power loss.

## Faults found

| Fault | Effect | Fix and test |
|-|-|-|
| A step actor's timer turn kept the mailbox indexes of the previous step, and returning early votes spared them | A later vote took the sequence number of a returned one. That one was lost, and the later one handled twice. It needs a full inbox and a long timer turn. | Every turn clears the selection. `early_votes_that_are_returned_during_a_long_timer_turn_stay_in_order` |
| Early votes whose lane had closed were returned without a hold, by a rewind of the lane with their duplicates | Two step actors rewound one lane in turn forever. Their voter's outbox never emptied, so a step in its shard never had room. | That rewind carries the holds. `two_step_actors_on_one_lane_do_not_rewind_it_in_turn_forever` |
| Python draws a hash seed for each process | `hash("name")` named another actor on each node, and an input hook that iterates over a set sent another sequence after a restart | `PYTHONHASHSEED` defaults to 0. `test_strings_have_the_same_hash_in_every_node` |
| Only the directories that a node created had their parents synced, and the launcher creates the data directory first | fsync(2) does not promise that such a directory survives a power loss | Every parent on the same device is synced. No test, since it needs a power loss. |
| `sbatch --exclusive` gives all CPUs, but only the requested memory | The job ran with the site's default memory | `--mem=0` in the template |
| A standby's confirmation was timed from the start of its delta | One needless probe after each delta that took over 3.2 s | It is timed from the last fragment. `standby_is_not_probed_again_after_a_delta_that_took_long_to_send` |
| `docs/guarantees.md` overstated two kinds of evidence against an old disk | A deferred delta trails by up to 6 s, not 1 s. A second restart hides a partner's mark. | The table says so. |

The first was found by reading. Ordinary seeds had missed it, because their step actors seldom have a full
inbox and a long timer turn at once. `simulate --steps` makes that the usual case: with the fix reverted, 9 of
its first 200 seeds fail. Those seeds then found the second, once in 16,500 (seed 7502907). Its first scenario
passed without the fix, because the two actors' votes must differ in age by a tick.

The hash seed could also have been set only in the launcher, but a node that is started by hand would then
differ. Such a node replaces its own process, which repeats its script's imports once. The order of a `set`
still depends on its history, which a load does not restore.

## Changed tests

| Change | Verdict |
|-|-|
| `mailbox_full_of_early_votes…` asserts a hold, not parking beyond the inbox limit | The old assertion described the unbounded parking that 38c47d7 removed. The new one had no lower bound on the backlog, so it again requires more than `actor_backlog_bytes`. |
| `journal_at_its_target_still_drains_full_queues` loops | As strict. The original fails on 3 of 16 seeds with every accepted message handled: the sender's outbox waits 50 ms for an ack, and its refused sends wait for that. The loop requires progress in each round, and exactly 800. |
| Outbox bound: a turn for every actor and step actor, plus the limit | Looser than the design. The reserve is an eighth of the limit, and only a pair that exists can be held. Tightened to that, and no seed fails. |
| Inbox bound: two mailboxes for each voter | Follows from `remove_excess`, and no longer grows with the number of faults. |
| `leader_that_has_evicted_its_own_node…` waits 200 ms before the pause | As strict. Without the wait, 6 of 64 seeds time out before the leader's node is evicted, which is only the setup. With the original bug put back, 16 of 16 fail. |
| `every_checkpoint_is_consistent_while_nodes_crash` repeats a checkpoint that lost five cuts | Weaker: it could repeat forever. Restored, and the client now keeps trying until its timeout as well. |
| Python's fenced reader calls `receive`, not `send` | A send that races with the fence can be unknown, but sends were then untested. It now does both. |
| The vote checksum is Fletcher's sums, not rapidhash | Weaker: flips of the top bit of two words at an even distance cancel. It also makes the benchmark's handler cheaper, which is no gain of the runtime. |
| The checker counts a payload's machines in a set | The same up to 64 machines, and exact beyond. |
| The scheduler's tests count tasks; renamed imports, fixtures and messages | No change of limit, timing, workload or seed. |

## Assumptions that hold

| Subject | What was read |
|-|-|
| Journal | Buffer, offset and length are aligned for `O_DIRECT`. `fdatasync` follows each write, which also covers a preallocated extent. An error stops the node, and recovery syncs and then reads past the page cache. |
| Identity, segments, cluster file, checkpoints, launch records | Each is written, synced, renamed, and its directory synced. `persist_noclobber` of tempfile 3.27 falls back to `link` where `RENAME_NOREPLACE` is refused. |
| Sockets | Unwritten ciphertext is kept and sent first. A short read or write waits for the next edge, and a FIN behind data is remembered. |
| raft 0.7 | Persisted messages wait for their write. `ready` asserts that a new leader has no unsynced entries, which the campaign's condition ensures. `hup` would read compacted entries after a snapshot, and is never called. |
| rustls 0.23 | The unbuffered API refreshes keys at the record limit, inside the reserved output. A test lowers that limit. |
| PyO3 0.30, NumPy, pickle | This reading missed the collector's visit to the pickler's memo, which 97efdd6 fixes. No Python code runs while an array's memory is borrowed. The collector keeps each object alive while its address is an id. A `Context` loses its pointer when the turn ends. A thread state is released only while the interpreter runs. |
| Cut, pause and restore | A confirmation commits after every snapshot, so no replaced primary confirms. Two cuts cannot wait for each other. Imports are skipped by count, and a record is atomic. |
| Omitted chunks | A delta leaves after the removal has committed, a checkpoint ends after it is appended, and a standby is never a takeover's source. |
| Data path | Pair hints and decoded slots are verified before use. Receipts as a set keep each pair's count. Parking votes pair by pair keeps each pair's order. |

## Known and not fixed

- **`link` on NFS** can report `EEXIST` to the writer that won, if the server restarts before its reply. A
  checkpoint is then written again. Nothing is lost.
- **A handler that forks without `exec`** leaves its child with the node's sockets and directory lock. If the node
  dies first, peers notice only by silence, and it cannot restart until the child exits.
- **A checkpoint's writer that is killed** leaves its `.partial` file.
