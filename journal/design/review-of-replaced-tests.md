> Partly superseded by [finish](finish.md) and [vote-kinds](vote-kinds.md).

# Second reading of replaced tests

A model that had written none of these changes compared each test with its predecessor.

| Test | Verdict | Change |
|-|-|-|
| The kill gate of `test_step_models.py` | Weaker: it delayed `finish_when` until after the kills, so that none could interrupt the finish. | The gate is in `on_finish`. |
| `test_frames_for_steps_that_cannot_run_fail_the_launch[timer-gain single]` | Weaker: it accepted both outcomes. It passed when the finish started before the dispatcher's timer had fired, as a delay of 100 s confirmed. | The finish waits for that timer's message, and the expected failure is strict again. It failed in 20 of 20 loaded runs. |
| The case of step 5 in `removed_edges.rs`, now an expected failure | Weaker, and rightly so: the rule that passed it [suspended correct programs](../bugs/steps/ignored-voter-suspends-recipient.md). It keeps its assertion. But the same change made the case of step 199 name its voter again, so no test had a repeated vote of a former voter after a restore. | That case exists in both forms. |
| `actors_that_block_together_do_not_delay_a_healthy_one` | Stricter, and it fails for its cause: the healthy turn waited 770 to 836 ms behind 1,800 blocking turns, and 23 to 34 ms behind as many quick ones, against a limit of 100 ms. | None |
| The two dry-run tests of `refusal_retries.rs` | Stricter: the first attempt must pass, and both check the monitor's outputs. The link resets that they now exclude had only been tolerated. | None |
| The simulator's inbox bound | The same formula for a shard without growth, and new for step models. After growth without a confirmed cycle it allows each vote once, until the inbox drains. That is looser, but the old bound would contradict the documented growth. It relies on the node's report of growth, so only `growth_bounds.rs` and other cluster tests check where growth ends. | None |
| The reproduction of the [stack overflow](../bugs/runtime/python-stack-overflow-never-suspends.md), with `json.dumps` of a million nested lists | Equivalent: on release `606d2c2` it causes the same repeated SIGSEGV, and now three crashes and a suspension. The original `repr` of 200,000 lists no longer crashes a worker, whose stack has 32 MiB, within the script's 45 s. | None |

Models that had not written these later changes read them too:

| Test | Verdict |
|-|-|
| `old_disk_does_not_rely_on_a_loss_that_it_has_recorded`, whose setup also declares the absent machine | As strict: that declaration is cancelled before the old disk returns. |
| The allocator's count of spare blocks | As strict |
| `a_graph_for_a_hashed_group_moves_no_actor` | Stricter for the client. The nodes now get the graph before the group has actors, because the client refuses it afterwards. Their check does not read the actors. |
| The three Python tests below that now poll | As strict. The handler that holds the interpreter's lock does so for an hour. |

## Races in the Rust tests

| Test | Race |
|-|-|
| Three tests of `vote_numbering.rs`, in 7 of 90 runs | Their conversion to version 1 did not renumber a handled vote that was still in its sender's outbox. |
| `killed_node_and_killed_launcher_return`, in about 1 of 200 runs | It could kill the third host while the restarted node did not listen yet, since two machines count as redundant. |
| `a_port_or_directory_in_use_changes_nothing` | Probably another test's child process, which keeps a closed listener until its `exec`. It failed once. |

## Races in the Python tests

| Test | Race |
|-|-|
| `test_blocked_logs_stop_neither_handlers_nor_a_failover` | It needed all of three fixed ports, and two interpreters run the suite at once. |
| Three tests that read `status` or the nodes' reports once | A node has one second to answer. They now wait for the answers. |
| `test_input_that_waits_for_room_in_a_state_is_handled[copies-600]` | By reading, a slow finish could outlast its countdown of 18 s, and so pass a strict expected failure. The countdown takes 120 s. |
| Two tests that listed a launcher's children | A thread could end between the listing of `/proc` and the read. |
