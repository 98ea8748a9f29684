# A background thread weakens the check of startup files

**Found by** a model that tested [startup-files-are-judged-by-time](startup-files-are-judged-by-time.md). **Open.**

**Symptoms.** A script read `sessions/*/gain.txt` in a thread pool, beside a sleeping daemon thread. A directory was moved in during the run, and a restarted node used its files: 6 of 30 actors had other constants, with exit status 0.
With a prefetching thread instead, the pool's files were missing from the run's copy, and neither `--keep-code` nor `--upgrade-from` resumed after an edit.

**Cause.** `_build_launcher_files` sets `has_background_work` for any busy thread or live child, and drops the files of all live threads once one busy thread has read a file. Moving a directory keeps its files' change times.

**To try.** Set the flag only for a busy thread that has read a startup file, and test the change times of the file's parents. A stricter rule can refuse a node whose background thread is merely faster than the launcher's.
