# A record refused a scalar tensor with a `grad_fn`

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** Sending `(step, loss)` suspended the sender. The previous release sent it.
- **Cause.** The checked conversion used `__array__`, where NumPy's assignment had used `__float__`.
- **Fix.** A scalar tensor is converted with `item()`. A shape of `(1,)` and `None` stay errors, since they are not scalar numbers.
- **Cost.** None.
- **Test.** `test_record_takes_scalar_tensors`, which needs PyTorch.
