# A hook got other cached numbers from a module that a function imports

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** The nodes agreed on a random code, and the hook had another, with status 0.
- **Cause.** The driver wrapped only the caches that existed at `app.main()`.
- **Fix.** It wraps those of each later import too.
- **Cost.** The driver scans each imported module of the user.
- **Test.** `test_hook_and_local_cluster_get_the_numbers_of_a_launch`.
