# A reference to a global with a sparse CSR tensor never loaded again

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** After one kill, each load of the actor raised `RuntimeError`.
- **Cause.** A load compares the saved global with its own, and that called `tolist()` on the tensor. The load before the commit skipped the comparison, since the pickles were equal.
- **Fix.** Sparse tensors are compared by their entries. If a comparison raises any exception, the actor gets the saved copy.
- **Cost.** None.
- **Test.** `test_global_instance_with_sparse_tensors_keeps_its_identity`, which needs PyTorch.
