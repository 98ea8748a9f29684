# A late vote of an ignored voter suspended its recipient

- **Found by** a model that tested rewiring.
- **Symptom.** A cell had had more than 16 former voters. A sensor that it had never named voted for another cell's step 1, and 22 s later
  for this cell's step 1. The cell was suspended for a possibly repeated vote.
- **Cause.** After [pairs are forgotten](../runtime/rewired-pairs-kept.md), each end has only a highest step for all of them. A stale vote below both
  was an error, although a correct program can send one.
- **Fix.** Only a certain repetition suspends an actor. A possible one is discarded with a warning. Its step has already run, so no
  result depends on it.
- **Rejected.** Exempting pairs that were never reclaimed leaves the same suspension for a sensor whose first vote is for step 1. An exact
  answer needs an entry for each former edge at one end, so memory would grow without a bound.
- **Cost.** A vote that really is repeated gets only the warning if its pair was reclaimed and its recipient has had 16 later former voters
  whose pairs were reclaimed too.
- **Tests.** In `crates/seqmail/tests/removed_edges.rs`: `late_vote_of_an_ignored_voter_that_has_forgotten_a_pair_is_discarded`, and for the
  cost, the expected failure `repeated_vote_of_a_forgotten_voter_suspends_its_recipient`.

## Why bounded memory allows no fix

Let two cells each name one new sensor in every step, and let each sensor vote once, for the cell that names it. All states have a
constant size, and every pair is then reclaimed. Sensor `s`, which has voted for step `t`, now votes for step `t` of the first cell.

| History | The vote is | Required outcome |
|-|-|-|
| The first cell named `s` | Repeated | A suspension |
| The second cell named `s` | The late vote of an ignored voter | No error |

With 16 later former voters, both give the same records at both ends. That is no accident of the number 16. Of `n` possible edges, any
subset can be the former ones, and any two subsets need different outcomes for some vote. So an exact
answer takes at least one bit for each former edge, whichever end stores it, and a model that keeps rewiring has no bound.
Of the two wrong outcomes, the warning changes no result, and the suspension stops a correct run.
