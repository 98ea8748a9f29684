# `on_fork` accepted a misspelled key

**Found by** a model that read the code of forks.

**Symptom.** With `@app.on_fork("rat")` the origin ran, and its forks failed their input check. By reading, a failed fork could also be repeated with a value that `on_fork` had not sent.

**Cause.** The keys were never compared with anything. The configuration cannot decide, because a parameter with a default may be absent from it.

**Fix.** A hook's `parse_parameters` and `send_with_parameters` fail if their type lacks one of the keys. So the origin fails at its start. In Rust, a type with a flattened field or `deny_unknown_fields` is not checked.

**Test.** `test_misspelled_key_of_on_fork_fails_the_first_launch`, and `misspelled_key_of_on_fork_is_an_error` in `crates/seqmail-cli/src/config/tests.rs`.
