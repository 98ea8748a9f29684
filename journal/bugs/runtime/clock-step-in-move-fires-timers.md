# A clock step during a one-takeover move fired timers early

- **Found by** a tester of the core, a model.
- **Symptom.** A machine's clock was 30 s ahead, and stepped by 0.1 s in the last round trip of a move onto it. Timers of 4 s fired 2.0 to 3.8 s early.
- **Cause.** A step discards all samples of other clocks. The incoming primary then started without one, and kept the unmeasured offset 0.
- **Fix.** It starts its host, and reports, only with a sample of each complete replica that is up. One sample is not enough: the fetched copy may lack a step of that replica's clock.
- **All clocks.** A model that tested racks then stepped every clock by 30 s during a move. No host recorded that, and the samples showed no lead, so timers fired at once.
  A clock reply now has the replica's steps that each shard has not recorded, and the incoming primary applies them before it measures.
- **Not chosen.** Restarting each delay. The other replicas' offsets would then be wrong until their next samples.
- **Cost.** One more round trip for a move during a clock step.
- **Tests.** `relative_timer_keeps_its_delay_if_the_clock_of_an_incoming_primary_steps`, `relative_timer_keeps_its_delay_if_all_clocks_jump_ahead_during_a_move`.
