# Events of zeros verified a function on another kind of CPU

- **Found by** a tester of open leads, a model.
- **Symptom.** During a warm-up with a learning rate of 0, the samples of a BLAS product passed on machines with other kernels. After the loss of
  the recording machine, no survivor loaded its 7 actors.
- **Cause.** A sample was claimed before its event ran, so it counted even if it changed nothing. Nothing compared the machines.
- **Fix.** A sample counts only if it changed the value. Exact arithmetic would still pass, so each sample also names the node's CPU vendor and
  vector features, the variables that select kernels, its math libraries, and the versions of Python and of the imported packages. A replica that
  differs verifies nothing. That is no failure of the function, so events resume once the replica is gone.
- **Not chosen.** All of `/proc/cpuinfo`'s flags, or all installed packages: a kernel update or an unrelated package would then cost the events.
  An option that accepts another checksum would change a confirmed value.
- **Cost.** Mixed CPUs or library versions get bytes even for elementwise functions. A package that is first imported inside a handler is
  covered only by the samples.
- **Tests.** `an_event_that_changes_nothing_is_no_sample`, `test_no_sample_counts_on_a_replica_that_selects_other_kernels`.
