# A final checkpoint destroyed the only copy of an event-sourced value

- **Found by** an audit of the known issues, and reproduced by a tester of open leads. Both were models.
- **Symptom.** An actor recorded an irreproducible event between the request for plain values and the pause, which then interrupted its turn.
  The stop succeeded, and the actor was suspended after a restore and after `continue_run`.
- **Cause.** The request suspended events only for known functions, and only for 30 s. The pause discarded an interrupted turn with its actor's
  object, so the check in the pause did not see that actor, and the conversion kept its events.
- **Fix.** A pause holds the finished turn of an actor with events, and the node commits it when the run continues. The actor counts as running
  meanwhile, so the check loads its events, and a failure refuses the stop with the value still in memory. The suspension covers the whole node.
  It now decides only whether a stop is refused, so the client's timed permit is gone.
- **Not chosen.** A run phase that every primary acknowledges costs each final checkpoint a table change and a lease, and still drops a turn that
  outlasts it. Refusing the stop after the discard comes too late for the original cluster.
- **Cost.** A held turn's buffers stay in memory during the pause.
- **Remaining.** Any rollback needs a replay, also one after an exception or a new step limit. That is the function's documented contract.
- **Tests.** `a_turn_that_ends_during_a_stop_keeps_a_value_that_no_load_reproduces`, `a_suspension_of_events_covers_a_function_that_is_first_used_later`.
