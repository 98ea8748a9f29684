# Five machines in racks of 3, 1 and 1 wait for an absent controller member

- **Found by** a model that tested recovery.
- **Symptom.** After a total power loss, the cluster waits for `declare-lost` if the machine of a small rack stays away.
- **Cause.** The controller has one member in each rack, and three restarted members need each other.
- **No safe fix keeps the rack tolerance.** Call the single machines B and C. To survive the large rack's loss, B and C must be able to commit alone. Let them do so, let all power fail, and let B return on an older copy of its disk while C stays away.
  The four running machines then see exactly what they see if the large rack was never away. Continuing would fork the table, and no weights, witnesses or survey change that, since only B and C ever knew of the commit.
  Five members would continue, but stop with the large rack, which is the promise that labels exist for.
- **Done.** `docs/recovery.md` now lists the wait.
- **Test.** `five_machines_in_three_racks_continue_after_a_power_loss_without_one` is expected to fail.
