# Five machines in racks of 3, 1 and 1 wait for an absent controller member

- **Found by** a model that tested recovery.
- **Symptom.** After a total power loss, the cluster waits for `declare-lost` if the machine of a small rack stays away.
- **Cause.** The controller has one member in each rack, and three restarted members need each other.
- **No safe fix keeps the rack tolerance.** Call the single machines B and C. To survive the large rack's loss, B and C must be able to commit alone. Let them do so, let all power fail, and let B return on an older copy of its disk while C stays away.
  The four running machines then see exactly what they see if the large rack was never away. Continuing would fork the table, and no weights, witnesses or survey change that, since only B and C ever knew of the commit.
  Five members would continue, but stop with the large rack, which is the promise that labels exist for.
- **The argument holds for B and C.** A second model checked it, and `five_machines_in_three_racks_must_wait_for_the_machine_of_a_small_rack` runs it: four disks of one instant start, and only the absent fifth has the later commits.
  It uses nothing but three promises: the large rack's loss is survived, one old disk loses nothing, and no timeout decides safety. No placement or membership avoids it. It is now a limit, and that test replaces the expected failure.
- **It does not hold for the large rack's member.** With weights 2, 2, 1, 1 and 1 and a quorum of 4, every quorum keeps two members without any one machine of that rack, and one outside it.
  That is not built. Changes of one voter at a time no longer overlap with weights, so it needs joint membership and a new election model, and it ends only one of this layout's three waits.
  `five_machines_in_three_racks_continue_after_a_power_loss_without_one_of_the_large_rack` is expected to fail.
