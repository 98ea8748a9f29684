# Slow lookups, changed addresses and idle connections

## Slow lookups

With 5 s for each lookup, some launches never finished. A dial gives up after about 2 s, and an answer counted
only if a dial was waiting for it at that moment. Nodes that became partners were also suspected after 0.8 s.

| Option | Outcome |
|-|-|
| Longer timeouts | Slower failover for everyone |
| Keep each answer, dial with it, and refresh it in the background | Every dial but the first is fast, also while the name servers are down. The first still looks like a dead peer. |
| That, and wait once for all hosts when a process starts (chosen) | Six launches at once finished in 18 s with 5 s lookups, and in 31 s with 12 s lookups. A name that hangs delays each start by up to 15 s. |

## Changed addresses

Nodes that are started by hand already follow an edited cluster file: five nodes with new addresses, and then
with each other's, became redundant again. `launch` failed, because it reused each host's recorded address.

| Option | Outcome |
|-|-|
| Register again, and write a new cluster file | Needs a rendezvous of all hosts, and some may be gone. The table also takes a node at another's address for its replacement. |
| Keep the first address as the node's name, and redirect it in the transport (chosen) | No change in the protocol. Each host writes its own redirect when it starts. `status` shows the first address. |

A host that is listed by IP address has no name that survives, so it is recognized by its journals.

## Idle connections

The limit of 1,024 unfinished handshakes equaled a common limit on open files, so the journal could not open its
next segment. The limits now follow `RLIMIT_NOFILE`. A lower limit alone would leave genuine peers in the backlog
for 2 s for each 256 idle connections, so one that has sent nothing is evicted after 0.1 s. Idle clients that hold
the key use descriptors too, so the longest-idle one gives way at three quarters of the limit.
