# A derived type was trusted after a migration by hand

**Found by** a model that tested the fixes for type formats and startup files.

**Symptom.** A balance of 100 loaded as 50 in the third version of a program, whose second version had implemented `State` by hand.

**Cause.** An empty schema was compatible in both directions, and a restore does not save idle actors again.

**Fix.** No derived schema reads an empty one. The cost is that a migrated type stays by hand while states are stored.

**Related leads of the same tester.** A checkpoint during a rolling upgrade recorded the schemas of one node, and now has the newest that it has seen in a handshake.
Tuples were untraced after 512 bytes, since that limit also bounded recursion. The stack's depth now does, and the limit is 1 MiB.

**Tests.** `derived_type_cannot_follow_one_by_hand` and `elements_after_a_large_one_are_traced` in `crates/seqmail/src/schema/tests.rs`, and
`checkpoint_during_a_rolling_upgrade_has_the_newer_formats` in `crates/seqmail/tests/type_formats.rs`.
