# A set of objects that refer to each other kept a run from resuming

- **Found** as a limit of [the fingerprint](equal-input-blocks-resume.md).
- **Symptom.** Each new driver refused equal Python input.
- **Cause.** A cyclic reference counts as the depth of its target, which depends on where the cycle is entered. A set of objects that hash
  by address has another order in each process.
- **Fix.** If a value has a cycle and a set, its sets are sorted by 32 rounds of color refinement, with unique items first, and it is hashed again.
  Other values keep their fingerprints.
- **Rejected.** The refined colors as the fingerprint. They are equal for a ring of six equal objects and for two rings of three, so changed input would pass.
- **Cost.** 32 passes over such a value.
- **Still open.** Objects that no nearby value tells apart keep the set's order, so an irregular arrangement of them can be refused. That is graph isomorphism.
- **Tests.** `test_run_resumes_with_a_set_of_objects_that_refer_to_each_other`, and the expected failure `test_run_resumes_with_a_regular_graph_of_equal_objects`.
