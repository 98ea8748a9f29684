# A late vote of an ignored voter suspended its recipient

- **Found by** a model that tested rewiring.
- **Symptom.** A cell had had more than 16 former voters. A sensor that it had never named voted for another cell's step 1, and 22 s later
  for this cell's step 1. The cell was suspended for a possibly repeated vote.
- **Cause.** After [pairs are forgotten](bug-rewired-pairs-kept.md), each end has only a highest step for all of them. A stale vote below both
  was an error, although a correct program can send one.
- **Fix.** Only a certain repetition suspends an actor. A possible one is discarded with a warning. Its step has already run, so no
  result depends on it.
- **Rejected.** Exempting pairs that were never reclaimed leaves the same suspension for a sensor whose first vote is for step 1. An exact
  answer needs an entry for each former edge at one end, so memory would grow without a bound.
- **Cost.** A vote that really is repeated gets only the warning if its pair was reclaimed and its recipient has had 16 later former voters
  whose pairs were reclaimed too.
- **Tests.** In `crates/seqmail/tests/removed_edges.rs`: `late_vote_of_an_ignored_voter_that_has_forgotten_a_pair_is_discarded`, and for the
  cost, the expected failure `repeated_vote_of_a_forgotten_voter_suspends_its_recipient`.
