# `random_split` ignored the actor's stream

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** After `torch.manual_seed(5)` it gave other indexes in each actor and run. A script's seed of 2**32 or more was
  ignored.
- **Cause.** Its default argument is the process's original generator, which the kernels did not redirect. A large seed looked
  like PyTorch's own random one.
- **Fix.** The kernels redirect the original too. The seed that `manual_seed` leaves for the GPUs shows that it was called.
- **Rejected.** Taking any seed of 2**53 or more for the script's: PyTorch's own seed for the CPU has 64 bits.
- **Tests.** `optional/test_torch_settings.py`.
