# A global argument of `minimize` stopped its node

- **Found by** a model that tested scientific Python code (`science`).
- **Symptom.** Using a global `Bounds`, `NonlinearConstraint` or `torch.no_grad()` gave "the global was changed".
- **Cause.** The libraries keep working data in these objects: broadcast limits, a Hessian approximation, the previous mode.
- **Fix.** The comparison omits the attributes that `__enter__`, or a Hessian strategy's `initialize`, assigns before it reads them.
  It compares `Bounds` without broadcast axes.
- **Rejected.** Omitting these objects altogether, which would miss a handler's change of a limit.
- **Cost.** A handler that itself accumulates updates in a global `BFGS` is not reported.
- **Test.** `test_library_globals.py`.
