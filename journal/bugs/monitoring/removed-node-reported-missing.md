# Removed nodes were missing while the controller was unsettled

- **Found by** a model tester of the area `scale`.
- **Cause.** `drained` means that a node may be stopped, which needs a settled controller. A node that had stopped long ago lost that state at each change of the controller's members.
- **Fix.** A draining node without a role stays `drained` if it is evicted or refuses connections, unless a member lists it as a voter or something waits for it.
- **Test.** `a_stopped_drained_node_is_not_missing_while_the_controller_is_unsettled`.
