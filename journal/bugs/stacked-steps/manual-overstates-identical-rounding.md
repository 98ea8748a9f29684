# The manual called two operations identical for any stack size

- **Found by** a tester of learning models, a model, as a lead.
- **Symptom.** With NumPy 2.4.6, complex `*=` gave other bits for one row than in a stack, in 16 (`complex64`) and 20 (`complex128`) of 296 rows. `*`, `/` and `+` did not.
- **Not reproduced.** MKL 2026.1 gave equal bits for all of 2,368 rows of `matmul`, in four shapes and two dtypes on a Xeon. The tester had seen a difference, so the manual no longer promises it.
- **Fix.** Only the manual's table. The row check already gives such a class single calls.
