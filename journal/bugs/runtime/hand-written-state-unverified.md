# A Rust state that could not load was committed

- **Found by** a model that listed the promises, as a lead.
- **Symptom.** A turn that broke the checksum of a hand-written `State` committed, and the next load of the actor failed.
- **Cause.** Only the first save of a hand-written state was loaded again. The check of every save could not be its default, because a large `TrackedBuffer`
  read as zeros there. For the same reason, a `serde` state whose load rejects some elements passed the check.
- **Fix.** Every save is loaded. The load first gets buffers that have only a length. An access to their elements unwinds, and the load is repeated with copies.
- **Rejected.** Always copying, which would make each save cost the state's size. Copying only after a failed load, which misses elements that are invalid while zeros are not.
- **Cost.** One `load` for each save of a hand-written state, and a second `save` with a copy of all buffers if the load reads elements. One predictable branch
  for each access to a buffer. Not measured. The benchmark's voters turn the check off, so its figures describe the same work as before.
- **Tests.** `later_save_of_a_hand_written_state_that_cannot_load_is_refused`, `verification_does_not_copy_buffers_whose_elements_the_load_ignores`.
