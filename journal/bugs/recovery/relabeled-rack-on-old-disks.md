# A rack returned on disk copies from before its machines were relabeled

**Found by** a model tester, on real processes, with two copies and with three.

**Symptom.** Machines were moved into rack A by a restart with another `--rack`. All of A then returned on copies from before that, beside former controller members.
Four of the five old members elected a leader, and accepted sends were lost, once with a healthy `status`.

**Cause.** The quorum counts the restarted members of one rack as one fault, and takes the labels from its table. The old table has them in different racks.

| Option | Verdict |
|-|-|
| Use the labels with which the nodes start | Rejected: the tester also restored the old labels. Every running node then has exactly the state of an ordinary restart of two racks, with one member away. |
| Need every member after any two have restarted | Rejected: a power loss with one lost machine would always need an operator. |
| Never list a rack that has gained a machine by a label | Rejected: a copy can be of any age, so `status` would deny for good that the rack's loss is survived, which it is. |
| Promise only copies from after the last change of a label | Chosen at first, and stated in the manual's limits. That was no fix: see [below](#the-fix). |

## The same without a change of label

Another tester let the controller shrink to two members of rack A and one of B, and cut B off. The cluster grew again, and `status` listed A. A's old disks and B were then all three voters of B's log.

| Option | Verdict |
|-|-|
| Never let a rack get a majority | Rejected: three machines in two racks would stop at the next failure. |
| Keep a voter that is down until it is declared lost | Rejected: the controller would not repair itself. |
| Count a majority rack's restarted members only if their logs reach the current membership | Not built. It would catch this case, but changes elections and needs the model check. |
| Promise a rack's old disks only while no member is down | Built (`11db5975`) and removed. The tester copied the disk of a node that was down, and lost a send within that promise. |
| A quorum that needs the restarted members of a majority rack first surveys every machine outside it | Chosen. One of those has any newer table. A cluster in one rack has nothing to ask. |

A slow machine that was alone in its rack also left the controller, which gave another rack the majority. It now stays unless three racks have faster machines.

**Test.** `old_disks_of_a_rack_that_had_a_majority_wait_for_the_other_racks`.

## The fix

The first verdict above was too quick. It shows only that the case with restored labels and one silent domain cannot be told from a power loss. Three rules close the rest:

| Rule | Closes | Cost |
|-|-|-|
| Voters share a rack if the table or their handshakes say so | Every change of label, if the nodes start with their true labels | None found |
| A majority rack also surveys its own machines, of which one may stay silent | A rack that was split, whose former machines hold the newer table | It waits for `declare-lost` with two of its own machines away |
| A quorum that two old disks could mislead needs a survey, in which one failure domain may stay silent | Restored labels; two unlabeled machines that are adjacent by name; an old disk that was off during the previous repair | A restart waits if machines of two domains are away, and the controller has an absent member or at most three. Such an election takes one or two ticks longer. |

A survey before every election after a restart was rejected. All of five members already tolerate two old disks, and any restart of 200 machines with two dead ones would have needed an operator.
Members that the old table lists as down are surveyed too, because they may be the ones that continued. Those that it lists as lost may stay silent under the third rule:
without that, a generation of two machines waited for a new declaration at each restart, which an existing scenario showed.

Two of 150 `--racks` seeds met that cost: a machine had been destroyed earlier and never declared, and another stayed away after a power loss. The simulator's check of an unattended
recovery now declares the earlier one first, and still runs without an operator. A survey that needs no operator also made `status` name addresses for a moment, so it reports a wait only after 1 s.

**What remains.** If labels are rolled back with the disks, and every machine with the newer table is silent and in one domain of the old table, at the address of a lost member or missing from the cluster file,
each running node has exactly the state of a power loss that the cluster must survive. The labels with which those nodes start are then false.

**Tests.** `old_disks_from_before_a_change_of_labels_elect_no_leader`, `old_disks_from_before_a_rack_was_split_elect_no_leader`, and the exhaustive model `surveys`, in which each rule has a counterexample without it.
