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

## The changes after `c4ed25ad`

A model that had written none of them read these. A cost that was not measured did not count as a proof.

| Test or promise | Verdict | Change |
|-|-|-|
| `uncertain_cycle_stops_at_an_equal_share_…`, and "No deadlock" | The [proof](../bugs/runtime/uncertain-cycle-stops-silently.md) is sound for the bound: bounded memory cannot let any number of queues reach it. It does not show that the wait must be endless, since a launch could find the deadlock in a cut. | The test stays. The guarantee has its earlier wording, and the missing error is a known issue. |
| `multicast_beside_the_messages_of_other_actors_stops_…` | Inverted, and that proof does not cover it: its 3 MB fit a separate bound, and are counted 40 times. | The expected failure `multicast_counts_once_beside_the_messages_of_other_actors` is back. No test now restores that stop with larger limits. |
| "Commits up to 200 ms later" | Narrowed to quiet shards for an estimated cost. The former expected failure passes only because its shard is quiet. | The earlier wording, and the expected failure `read_sees_many_finished_turns_while_the_next_one_hangs` |
| `turns_run_beside_any_number_of_hung_ones` | Rightly removed, since each hung turn keeps a thread. But the quotas lowered one type's bound from 2,047 to 1,867, until the node got more threads. | `healthy_actor_runs_beside_2047_hung_turns_of_its_type` |
| `actors_that_block_together_…`, now counts of passes | Weaker than 100 ms, after a measured attempt, and a test may not assert wall time. The counts are stricter than before: 7 passes instead of 15. | None |
| `turns_that_block_and_then_compute_…` | The old test contradicted the promise that a turn stops counting after 2 s. The fix was [undone](../bugs/runtime/blocking-then-computing-unbounded.md), and the new test is an expected failure that asserts a bound in 17 rounds. | None |
| `timer_throttle.rs` | Stricter: 1.5 instead of 2, four seeds, and exact counts of ticks | None |
| `isolation.rs` | Stricter: half the bytes. Its precondition now counts open pairs, because the fix removed the bytes that it measured. | None |
| `discarded_turns.rs` | As strict, and it shows that the message waits | None |
| The simulator's and the fault harness's checkers, `scale.rs`, `generations.rs` | Stricter. The new excuse for discarded replies applies only to reply mailboxes, which had no check. A fifth now omits lost machines, which enlarges the fault. | None |
| The expected failure of five machines in three racks | The small racks' case has a sound proof, which a test runs. The other case keeps its assertion. | None |
| `test_stored_results.py` | Stricter: it also checks each fork's scores. The two tests of the start phase still start without a limit. | None |
| Rust reductions | The deleted tests covered a deleted check. The compiler's checks find more, and a build without them is refused, which a unit test shows. So the cluster test uses `+`. | None |
| Stacks, cached methods, startup files, the reopened result file | Former expected failures pass with the same or stricter assertions. The cached methods' cases use `PCG64()`, since `jumped()` no longer runs twice. | None |
| `test_children_inherit_nothing_…` | As strict: the node now answers SIGTERM with the SIGKILL that the test used to send. | None |
| The simulator's isolation check, which restarts every node with the hung turn | Looser, and rightly so: a returned shard now waits for its discarded turn. The restart follows the check of isolation. | None |
| `declaration_of_a_launch_ends_when_its_host_returns` | Stricter in its precondition: the host must have returned. Its assertions are unchanged. | None |
| The `quiet` stage | Its two tests now run under load, which is stricter. | None |

Three open bugs had no test:

| Expected failure | Result |
|-|-|
| `shards_do_not_keep_returning_to_a_node_whose_link_they_fill` | The node is relieved three times within three minutes. The manual had called that a limit, although [its proposed fix was not built](../bugs/overload/portable-moves-gather-outboxes.md). At 1.5 times that load, the shards fill other links too, and the table was still changing after 160 s. |
| `hung_step_actor_beside_a_running_component_does_not_double_the_outboxes` | 3.8 times the bytes without the hang |
| `slow_full_copy_does_not_block_truncation` | A journal of 10.3 MB, with a target of 1 MiB and under 0.8 MB of the copy |

## Races in the Rust tests

| Test | Race |
|-|-|
| Three tests of `vote_numbering.rs`, in 7 of 90 runs | Their conversion to version 1 did not renumber a handled vote that was still in its sender's outbox. |
| `killed_node_and_killed_launcher_return`, in about 1 of 200 runs | It could kill the third host while the restarted node did not listen yet, since two machines count as redundant. |
| `read_sees_a_finished_turn_while_the_next_one_hangs` | By reading, a loaded host could exceed its 2 s. The next turn never ends, so a wait without that bound is as strict. |
| `a_port_or_directory_in_use_changes_nothing` | Probably another test's child process, which keeps a closed listener until its `exec`. It failed once. |

## Races in the Python tests

| Test | Race |
|-|-|
| `test_blocked_logs_stop_neither_handlers_nor_a_failover` | It needed all of three fixed ports, and two interpreters run the suite at once. |
| Three tests that read `status` or the nodes' reports once | A node has one second to answer. They now wait for the answers. |
| `test_input_that_waits_for_room_in_a_state_is_handled[copies-600]` | By reading, a slow finish could outlast its countdown of 18 s, and so pass a strict expected failure. The countdown takes 120 s. |
| Three tests that listed a launcher's children | A thread could end between the listing of `/proc` and the read. |
| `test_launch_outlasts_outside_kills_during_one_long_turn` | By reading, a move leaves two turns. The second could fail on the first's link, or sleep for an hour after the last kill. |
