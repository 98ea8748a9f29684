# A cached method's result gave keys to the actor's own objects

- **Found by** a model that tested the area `copies`. Release 606d2c2 did not have the bug.
- **Symptom.** A cached method returned `Decoder(self)`. After a restart, a random `cached_property` of an object in the state repeated an earlier number.
- **Cause.** [The search for a result's instances](lazy-weights-change-in-failover.md) took every unwatched object for a new one, and walked through the actor.
  Whatever was in the state at a miss got the call's key, and a restart adds a miss.
- **Fix.** If the arguments are not constant, they and whatever they refer to get no key. The same holds for the instance whose cached property is being computed.
- **Rejected.** No keys at all for such a call: a draw in one of its new instances would become an error.
- **Cost.** A miss searches its arguments, which may be the whole state, if an instance with a cached property in its result may have another holder.
- **Limit.** That search does not enter closures or bound methods. A call with constant arguments still gives a key to a frozen dataclass among them that its result holds.
- **Tests.** `test_cached_method_leaves_the_state_its_actors_stream`, `test_new_instances_of_a_cached_method_keep_their_numbers_through_a_restart`.
