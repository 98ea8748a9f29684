# Successive disk replacements revived an earlier creation

**Found by** the simulator, in the `--histories` seed 84200609.

**Symptom.** One machine with two nodes ran on the disks of an earlier creation. The two current machines each had an empty disk in turn, and
the second joined the earlier creation for good. The checker then compared tables of two creations. It was right to fail: no accepted
message was lost yet, but the current creation was left with one copy, and the earlier one had two machines and could accept messages.

**Causes.**

- The leftover voter took the first empty disk for the replacement of its peer, and kept that after the address had answered with the
  current creation. The second empty disk completed its survey, and it elected itself as the survivor of two.
- The empty disk counted addresses, so one machine with two nodes outvoted the current one. Without the first cause, it waited for good instead.

**Fix.** An answer from another creation revokes the replacement at that address.

**Failed attempt.** For the second cause, a node without a table counted one vote for each machine. That made it
[join an earlier creation](small-leftovers-outvote-current-creation.md) in other layouts, and was undone.

**Open.** If the leftover machine is cut off from the first new disk before that has a table, and the first machine is silent when the second disk
is replaced, the second still joins the earlier creation. Both then see what they would after a replacement in a cluster of two.
`earlier_creation_that_is_cut_off_from_the_current_one_is_not_revived` is the expected failure.

The second cause is open too. An empty disk follows the most addresses, as clients do. If those are of an earlier creation, it joins that one if
it has an admitted node, and otherwise waits until those nodes stop. `leftover_machine_with_most_addresses_does_not_block_a_disk_replacement`
is the expected failure.

**Tests.** `successive_disk_replacements_do_not_revive_an_earlier_creation` and `blocked_disk_replacement_continues_when_the_leftover_machine_stops`.
