# Old disks in one rack

The guarantees said that a survived rack is "the same as one machine", which includes old copies of its disks. Two rules still assumed one faulty disk.

| Rule | Failure | Found by |
|-|-|-|
| Any four of five restarted controller members are a quorum | Three racks hold 2, 2 and 1 members. One rack on old disks and two members that had left the controller elected an old table. 18 to 59 of 200 reads lacked an accepted message. | An independent tester, on real processes |
| A witness on another machine is evidence | Without labels, or with labels too uneven to count, it can be adjacent to a replica | Reading |

| Option | Result |
|-|-|
| One controller member in each rack | Not built. Three members have the same wait as the chosen rule, and also stop after any two failures. |
| A quorum counts the restarted members of one labeled rack as one fault | Chosen. With under five racks, a power loss after which a member never returns needs `declare-lost`. |
| The same for machines that are adjacent by name | Not built. Five members a fifth apart leave no free position, so after one replacement most clusters would have that wait. |
| A confirmation distrusts a witness that is adjacent by name | Built and reverted: about 1% of the seeds stopped, because small clusters have no other witness. |
| `survives` counts adjacent witnesses and members | Built for witnesses and removed. An old disk shows the controller of its own time, which the current table does not know. |
| A witness is a fifth, rounded down, from both replicas, even if it is slow | Chosen, as a precaution. Such a machine exists while a fifth is down. |

So old disks on several machines are covered within a labeled rack, and no longer promised for adjacent names, which the limits say. `survives` now lists a rack as
critical if its label is ignored and it holds a replica with a witness.

Wrong guess: that extending a promise from a machine to a rack needed only placement. No simulated rack fault restored old disks.
