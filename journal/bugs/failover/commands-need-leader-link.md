# `continue` and `drain` needed a link from the operator to the controller's leader

**Found by** a tester of the area `operator`, which was a model. The fix in `../clients/continue-run-uses-cached-table.md` had caused it.

**Symptom.** With that one link cut, the commands timed out without sending a request.

**Cause.** They first waited for the leader to confirm the newest table, also when that table showed a change to make.

**Fix.** Only a success without a request needs the confirmation.

**Rejected.** A majority of the members without the leader can lag a commit that another client has already seen.

**Test.** `test_continue_needs_no_link_to_the_leader` in `python/tests/test_leader_link.py`.
