# Limits that remain in the guarantees

A review by a model listed the places where the manual promises less than "nothing accepted is lost, and one actor stops no other".
Those that were bugs have their own `../bugs/*/*.md`, or are known issues in the README. These remain, for the reason given.

| Limit | Why it stays |
|-|-|
| A wrong `declare-lost` beside an old disk loses commits | The declaration removes the only machine that knows better. Those are two faults. `launch` declares only a host that its allocation no longer has, whose disk it could never reach. |
| Old copies of all disks pass for a power loss | No machine has any later information. Only a client that outlives them can notice, and one whose inbox has diverged does. |
| Two containers on one host count as two machines, and network block devices as local disks | A process cannot see which hardware its kernel or its block device shares. `--machine` states it. |
| A final checkpoint has one copy | It is on the storage that the user chose for the run's results, and the hosts' disks end with the allocation. |
| A handler's direct side effects can repeat | An outside effect and a commit cannot be atomic. `emit` is the exactly-once path. |
| A restore, or `--abandon`, discards what followed the checkpoint | The user asks for that. |
| A reply to a request that was dropped, or whose client has restarted, is discarded | Nobody is left to receive it. An output is the durable form. |
| A paced turn or a step waits for its slowest recipient | Its sends commit together, and memory is bounded. |
| A Python node computes one turn at a time | The interpreter's lock and its process-wide state allow nothing else with reproducible results. |
| A handler that crashes takes its node down | Handlers run in the node's process. Nothing is lost, and the actor is then suspended. |
| Installed libraries, and files that native code opens, do not count as code | They cannot be enumerated, and hosts legitimately differ in them. |
| A recipient past its parking quota is held for all senders of a node | It has 16 MiB that take it over 10 s, and an allowance for each pair would have no bound with many senders. The refusal is explicit, concerns only that recipient, and ends when it drains (`actor_past_its_parking_quota_refuses_a_light_sender_only_for_itself_and_until_it_drains`). |
| A shard's actors share its outbox and inbox | A full buffer must refuse, and buffers for each actor that each fit a 16 MiB message would not fit in memory. A burst is acknowledged or held without any turn, and stalled actors cannot take the reserves (`scenarios/isolation.rs`). With a full inbox, only actors that are slow themselves are held. |
| A late step actor delays its node's cohort | The wait saves a frame on every link, ends after twice the usual step time, and stops if it keeps timing out. On 12 simulated machines, eight unconnected actors with steps of 10 to 60 ms added at most 29% to a mesh's 21 ms, and hung ones 2% (`late_step_actors_add_less_than_half_to_the_step_time_of_their_cohort`). Waiting only for actors that the cohort depends on would need the whole graph on every node. |
