# A change of a global SQLite database in memory was not reported

- **Found by** a model that listed the promises, among the documented exceptions.
- **Symptom.** A restart silently reset its rows.
- **Cause.** A connection cannot be pickled, so it was not compared.
- **Fix.** For a database without a file, the count of changed rows is compared.
- **Rejected.** Comparing a file's connection: its writes outlast the process, and are intended. Comparing `serialize()`, which was tried and finds a
  changed schema too. It costs the database's size, and uses the connection beside a running query, outside of any lock that the program has for it.
- **Open, without a general fix.** A schema, the state of a session, such as a pragma or a server's variable, and the globals of a pool's workers. Most of it is in
  another process, and a request that changes it cannot be told from one that reads. Refusing every use would stop `pool.map` of a pure function.
- **Cost.** Such a global makes turns wait for the complete comparison of the globals. A scratch database needs `declare_cache`.
- **Tests.** `test_change_of_process_state_survives_a_restart_or_is_reported`, whose case `connection` is an expected failure,
  `test_database_in_memory_may_be_read`, `test_database_in_a_file_may_change`.
