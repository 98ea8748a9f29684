# One old output to a full client stopped an actor's paced timers

- **Found by** a model that tested the data path.
- **Symptom.** 22 of 60 actors that had each emitted once never ticked again after another actor had filled that client's inbox.
- **Cause.** Pacing checked every pair, and relied on reclamation to forget idle ones. Pairs to clients, step actors and held actors are kept.
- **Fix.** The sweep marks a pair dormant where it would have closed it, and pacing skips it unless it is paused.
- **Failed attempt.** That alone let a blocked sender run again after every two sweeps, since its pair became dormant while it waited, and
  a held recipient pauses nobody. The sender's node now counts a pair with over two held messages as paused.
- **Cost.** A pair's counter has 45 bits instead of 46.
- **Test.** `old_output_to_a_full_client_stops_no_paced_timer_but_waiting_outputs_do` in `seqmail/tests/progress.rs`.
