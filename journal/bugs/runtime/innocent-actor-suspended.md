# Repeated kills from outside failed a launch

- **Found by** the fault harness.
- **Symptom.** An actor whose node is killed three times in one long turn is suspended for 1 to 2 s, and twice as long after each further kill.
  From the sixth, that can exceed `launch.suspension_timeout`, which ends the launch with a checkpoint.
- **Cause.** The node sees the same as when the handler exhausts memory or calls `_exit`: SIGKILL or an exit, during the same turn, each time.
- **Fix.** The launcher knows more than the node. After a SIGKILL with an unchanged `oom_kill` count and a peak below a sixteenth of the host's memory, it marks the turns that had run for 0.5 s
  (`launch/outside_kills.rs`). Up to eight such crashes on one input delay only their actor, and do not fail the launch.
- **Limit.** The delay remains, because a handler's `kill` of its own process has the same exit status: a rule that never delays this actor never stops that one, which then takes down every node in turn.
  The thread's state does not separate them, since a guilty handler can sleep first. Without a launcher, for a large node, or early in a turn, a kill counts as before.
- **Wrong guess.** That any number of those kills could be excused. A tester, which was a model, enforced a memory limit far below the host's from user space, as Slurm can, and the launch never ended.
  That kill has the same evidence as an operator's, so one bound must serve both.
- **Cost.** Such a handler fails the launch after about two minutes, instead of half of one.
- **Tests.** `test_launch_outlasts_outside_kills_during_one_long_turn` and `outside_kill_excuses_only_the_long_turns_of_the_last_process`. `kills_from_outside_suspend_no_actor` is an expected failure for nodes without a launcher.
