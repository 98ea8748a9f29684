# Repeated kills from outside suspend an innocent actor (open)

- **Found by** the fault harness.
- **Symptom.** An actor whose node is killed three times in one long turn is suspended for 1 to 2 s, and twice as long after each further kill.
  From the sixth, that can exceed `launch.suspension_timeout`, which ends the launch with a checkpoint.
- **Cause.** The node sees the same as when the handler exhausts memory or calls `_exit`: SIGKILL or an exit, during the same turn, each time.
- **No fix.** A rule that never delays this actor never stops the guilty one, which then takes down every node in turn. The thread's
  state does not separate them, since a guilty handler can sleep first. [Handler crashes](../../design/handler-crashes.md) has the other attempts.
- **Rejected.** Not counting SIGTERM, which a node could catch. User-space out-of-memory killers such as `earlyoom` send it first.
- **Test.** The expected failure `kills_from_outside_suspend_no_actor` in `seqmail-cli/tests/crashing_handlers.rs`.
