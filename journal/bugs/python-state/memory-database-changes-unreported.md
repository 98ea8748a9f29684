# Three forms of a global SQLite database in memory lost rows silently (two are open)

- **Found by** a tester of the area `caches`, which was a model.
- **Symptom.** A restart reset the rows without an error if the global was a cursor, a connection with an attached file, or a connection that only
  keeps a `cache=shared` database alive.
- **Cause.** Only a connection without any file was compared, by the count of its own changes.
- **Fix.** The scan of the globals follows a cursor to its connection.
- **Open.** The count includes the writes to an attached file, which are intended, so comparing it would stop correct programs. Another connection's
  changes show only in a statement such as `pragma data_version`, which could deadlock with a turn's query that calls Python.
- **Tests.** The case `cursor` of `test_change_of_process_state_survives_a_restart_or_is_reported`. Its case `shared` and
  `test_change_of_a_database_with_an_attached_file_is_reported` are expected failures.
