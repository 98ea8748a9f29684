# After an upgrade, a launch succeeds with a sensor's last frame unhandled (open)

- **Found by** a tester of the area `relaunch`, which was a model.
- **Symptom.** Two sensors got 30 and 31 frames under release `606d2c2`. The next release ended with status 0 and one queued vote, as that release does.
- **Cause.** Format version 2 does not record what has caused a vote. The finish therefore uses the rule for clocks, which excuses one vote of each pair.
- **Why it is open.** A clock that has stopped, or a relay in a closed loop, leaves the same records, and its last vote may stay.
  A client's pair does not tell them apart: it may have only started the voter, and idle pairs are reclaimed. No fix was tried.
- **Test.** The expected failure `test_surplus_frame_fails_the_launch_after_an_upgrade`.
