# Turns committed results from a global that a failed turn had changed

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** After the faulty line was fixed and the run resumed, 7 of 12 learners had totals that were 100 times too large,
  with status 0.
- **Cause.** The watch reported a change once, and then took the new value as its reference. A reduction's `combine` was not
  checked at all.
- **Fix.** The first change fails every later turn and `combine` of the process (`globals.rs`). A checkpoint still passes once a
  turn has reported the change, so that the run can be resumed.
- **Rejected.** Restoring the old value needs a copy of every global array. A restart of the node would move the actor, and with
  it the change, to the next node.
- **Cost.** Every actor that gets a message on that node is suspended. With many globals, each `combine` waits for a comparison of
  all of them.
- **Tests.** `test_globals.py::test_no_turn_commits_with_a_changed_global_until_its_node_restarts` and
  `test_combine_that_changes_a_global_is_stopped`.
