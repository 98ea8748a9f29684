# An old disk backdated a failure in the history

**Found by** a tester of the area `health`, which was a model. An earlier fix had caused it.

**Symptom.** A pause of 24 ms became 20.7 s when the node returned on a copy of that age.

**Cause.** The node's own estimate of its downtime replaced the silence that its partners had measured.

**Fix.** The estimate counts only without a measurement. The restart's own row still shows it.

**Test.** `test_old_disk_does_not_backdate_a_failure`.
