# After an outage, `checkpoint --stop` could no longer renew its pause

- **Found by** a model that tested the area `leases`.
- **Symptom.** After all nodes had been down for 16 s, the pause expired although the command was alive, and a whole cut was read again. Nothing was lost.
- **Cause.** [The predicted count](final-checkpoint-starves-own-pause.md) also grew without a connection, beyond the five renewals that are repeated.
  A restarted node starts the lease again, with the old count.
- **Fix.** Without a connection, the prediction falls back to the last count that the client has seen.
- **Test.** `renewals_do_not_run_ahead_of_the_table_during_an_outage`.
