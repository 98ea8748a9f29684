# Cached closures of one factory drew the same numbers

- **Found by** a model that tested scientific Python code (`science`).
- **Symptom.** Two codebooks had identical random vectors. So had `f(math.sin)` and `f(cmath.sin)`.
- **Cause.** The stream depended on `__qualname__`, which these share.
- **Fix.** It also depends on the path of a closure's or a lambda's global, and on the module of a function or a class in the arguments.
- **Cost.** Such calls get other numbers than in earlier releases.
- **Test.** `test_cached_functions.py`.
