# A model far behind its clock turned `healthy`

**Found by** a tester of the area `health`, which was a model. An earlier fix had caused it.

**Symptom.** The verdict changed once the backlog grew more slowly, at a lag of 12 s.

**Cause.** Growth counted only in steps of an eighth, each within three times the previous interval.

**Fix.** Any new maximum counts, within six times that interval. This is only a partial fix: a backlog that grows still more slowly, or not at
all, looks like votes that were sent ahead up to a limit.

**Test.** `backlog_grows_until_it_is_constant`, and the expected failure `backlog_grows_at_any_rate`.
