# The cluster waited again for a machine that had just been declared lost

**Found by** a model that tested recovery, on real processes, with three copies and two racks.

**Cause.** The leader removed the lost voter before a barrier had confirmed the restarted members. The rule for racks then applied, and only its own survey could satisfy it. The members had dropped the declaration when they saw a leader.

**Fix.** The survey for a lost voter asks more, so it also satisfies the other rules, until the leader has a quorum that needs none. A member keeps the declared addresses until it is confirmed.

**Not chosen.** Removing a lost voter only after the others are confirmed would leave a second election, after a leader's crash, without the declaration.

**Test.** `one_declaration_suffices_with_three_copies_and_a_majority_rack`.
