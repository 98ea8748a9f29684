# Two histories conflict, and an operator chooses

Supersedes `../bugs/recovery/idle-generation-displaces-writes.md`, `../bugs/recovery/connect-ends-idleness.md`, the exception for known commits in
`../bugs/recovery/returning-disks-refused.md`, and the lasting declarations of `../bugs/recovery/declaration-skips-survey.md`.

## The problem

Models that tested real processes lost accepted sends in three ways.

1. After a wrong declaration, two generations each had commits. An idleness mark guessed which one mattered, and a client that only connected,
   or an old disk, made it guess wrong.
2. A controller member remembered a replaced or declared address for good, and later elected itself without asking the new disk there.
   One wrong declaration and one empty disk were enough.
3. A shard kept 16 forks. A disk that returned after more dropped its commits, and `status` said `healthy`.

## Choosing between histories

| Option | Result |
|-|-|
| The later generation wins | Simplest. It loses sends that the idleness mark kept. |
| A finer mark | It needs each client name's count that both replicas had stored at the fork, which nothing records. Two halves with sends still lose one. |
| Both stop, and the operator discards one | Chosen. An idle half no longer gives way by itself. |

The mark cost a field in each queued response and in `OpenSession`, and a controller commit for a generation's first send. Those are gone.
The comparison runs only for a table with a new fork, and a conflict withholds the admission that turns and sends already need.

The rule as first stated compared tables. That was not enough:

- An old disk can lack commits within one epoch, which only the other node's own floors show. They are now part of the comparison.
- With two old disks, a fork can exclude a commit without any generation, so the operator has no two numbers. Starting a generation with every fork
  would reset links and Raft members in ordinary recoveries. Instead the node rejects the table, and only then does the controller start one.
- A generation without commits can have written a takeover record onto an old copy. A takeover would prefer it for its epoch, so such a copy counts
  as a commit. Letting takeovers skip it was rejected: a copy would have to move backward, and an uncommitted record of the history's own earlier
  generation can be the only copy. For the same reason, a discarded complete replica is excluded even if a shard names it.
- A lone member in a conflict could rely on a replaced voter and start yet another generation, which changed the number under the operator's hands.
  It now relies on a loss only after a discard.

## What a discard may keep

A model that tested the first build on real processes lost accepted sends in three more ways.

| First rule | Result | Now |
|-|-|-|
| A discarded node rejoins if a stopped shard needs its copy | Only records beyond a fork are dropped, and a stopped shard has no exact fork. It kept discarded commits, and 48 of 160 later sends were lost. | It never rejoins. The command refuses if a shard would have no copy. |
| The table records a conflict | A node without a quorum forgot it in a restart, and its generation accepted sends | Each node journals it. Until the table has it, that node does not join and takes no snapshot. |
| A node holds a discard request until its generation changes | A command that had failed took effect later, against the opposite choice | The request expires after 1 s, and the client repeats it to all nodes |

Truncating a stopped shard's copy instead is impossible: the journal has no undo, and no position is known to match the other shards' forks.
The refusal is in the client, which alone hears both generations. Safety does not depend on it: without it the shard stays stopped.
Carrying a node's conflicts into its next generation was rejected, because a harmless node could then conflict with that generation's own ancestor.

## Surveys

| Option | Result |
|-|-|
| Let a declaration expire by time | It breaks the order "list the replacement, declare the loss, start the replacement", which can take hours |
| Each new name clears the others | Declarations given one by one need a third command, and the third still relies on the second |
| A command carries its whole set, which replaces the previous one. A new disk clears it. | Chosen |

A replaced address is never excused: its new disk answers. An open link answers only with an echo from after the survey began, because a paused
member still has links to processes that have ended. The cost is one more `declare-lost` if a new disk appears while a listed machine is away.

## Forks

| Option | Result |
|-|-|
| Keep all | Exact, and each generation or confirmation grows every assignment, and every delta that carries it, for good |
| Drop forks with a declared peer last | Every replacement on two machines has one, and the fork of a generation has none |
| Merge the oldest two | A running node's old floor of a quiet shard falls into the merged range, and stops the cluster |
| Keep 64, and treat a disk that has seen none of them as a conflict | Chosen at first, because it needs no stored field. It also stopped for a harmless disk of that age, so [all are now kept](../bugs/recovery/long-absent-disk-conflicts.md). |

Ordinary failovers add no fork. The other bounded list, of 256 diverged nodes, could fill with warnings and hide a commit. It now bounds only warnings.

## Evidence

The `generations` model has each old rule as a defect, and finds the three losses in 6 to 8 actions. Without the defects it passes 264,697, 18,725 and
62,819 states. Every fourth `--histories` seed runs one of the three cases on the real core.

## A delayed discard request

A request's lifetime started when a node read it, so one that waited in the socket buffer of a paused node took effect after its command had timed out (3 of 3 runs).
The first plan was a token for each controller member in a forwarded request. The command already needs an answer from every node, so forwarding was deleted instead:
a node answers each request with its clock, and the next request on that connection repeats it. The lifetime counts from that reading, and is 2 s to cover two round trips.
The first build still expired requests at the 50 ms tick. The simulated test passed, and the real one failed 4 of 4, since a loopback election takes less than a tick. They now expire in each flush.
A proposal that a leader has appended can still commit after a timeout, as with any Raft command.

## Nodes that miss the conflict

Nodes of a discarded generation that were down during the conflict could start apart, accept sends, and lose them at the next meeting.

| Option | Result |
|-|-|
| A node that first hears of the conflict after the discard raises a new one | Every harmless late disk stops the running cluster again, since no position shows which commits the operator saw |
| The command requires that every known address has stored the conflict, or is named with `--lost` | Chosen. It guesses nothing, and a false `--lost` is a wrong declaration like any other. |

## A client that outlives a discard

A client took every number up to its received count for a repetition, so after a discard it skipped the kept history's outputs with those numbers, and its acknowledgement deleted them.
It now keeps its unconsumed messages, compares each repetition, and consumes only what the current connection has repeated. Comparing generations was rejected, because a disk
replacement also starts one.
Equal messages passed that comparison. Each batch of messages now carries a committed position, and the primary refuses a reconnect whose position a fork excludes,
which is the test that a returning disk gets. The comparison stays for a rollback of every disk, which leaves no fork.
