# An invalid `.mtx` file aborted the interpreter

**Found by** a model tester, as a lead.

**Symptom.** `Topology.load` of a Matrix Market vector ended the process.

**Cause.** The traceback keeps SciPy's reader alive until the file is closed. Its destructor then seeks, and throws.

**Fix.** SciPy reads from a buffer that is never closed.

**Cost.** The file's text is in memory during the load.

**Test.** `test_invalid_matrix_market_file_does_not_abort` in `python/tests/test_graph_rules.py`.
