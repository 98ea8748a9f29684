# `declare-lost` returned in a conflict although its declaration was dropped

- **Found by** CI. `earlier_generation_is_kept_after_the_declaration_of_its_lost_voter` failed in 23 of 232 runs on a loaded host.
- **Symptom.** The command succeeded, and `discard-generation` then timed out for lack of a quorum. Nothing was lost, and `status` named the awaited address.
- **Cause.** In a conflict no table records the declaration, so only the member's survey holds it. The first answer of a node that the member's table lists
  as lost restarts that survey, which forgets the declaration. The command had already seen that its address was no longer awaited, and had stopped repeating it.
- **Fix.** In a conflict, the command also waits until the survey has an answer from every address that answers the command. The test then passed 257 of 257 runs under that load.
- **Test.** The one above, in `crates/seqmail/tests/recovery.rs`. It fails without the fix only in some runs.
