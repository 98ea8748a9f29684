# A step actor type could not be added to a run of an earlier release

**Found by** a model that tested run control.

**Symptom.** With step limits in its hook, the upgraded run failed in each driver.

**Cause.** Format version 4 stores only a digest of each limit, which has an entry for each step actor type.

**Fix.** If the stored call is not of version 5, the driver compares the digest of each subset of the current types. A type that is *removed* from such a run is still refused, since its group is unknown.

**Test.** `test_pause_of_an_earlier_release_resumes` in `python/tests/test_pauses.py`.
