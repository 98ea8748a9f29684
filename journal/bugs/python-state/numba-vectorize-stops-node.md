# A call of a `numba.vectorize` function stopped its node

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** The function was reported as a changed global. So were a statsmodels model after `fit()`, and a Matplotlib transform.
- **Cause.** These libraries keep compiled signatures and intermediate results in the state that they pickle.
- **Fix.** Their objects are not compared, as in the previous release.
- **No general fix.** Nothing in an object tells a public cache from learned state. For another library, the error names `declare_cache`.
  `SphericalVoronoi.calculate_areas()` does reorder the public `regions`, so it stays an error.
- **Cost.** A handler's change of such an object is not reported.
- **Test.** `test_numba_may_compile_in_a_handler`.
