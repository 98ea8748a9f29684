//! Lets only one process of a node id count as confirmed, while no admission can commit.
//!
//! A restarted member may run on a copy of a disk whose original process still runs. Its admission
//! normally excludes that process. Before a poll ends its recovery instead (`stalled_disk`), every
//! other voter accepts its [`Fence`], and from then on ignores the original.
//!
//! A stalled disk cannot store a fence, so it is only in memory. A voter that restarts or is added
//! lacks it, but counts as confirmed only after a change of the voters or of their admissions. Such a
//! change therefore ends the confirmation of a holder that has not been admitted.

use super::format::{Fence, Report};
use super::{Consensus, Sender, StateMachine};
use crate::id::NodeId;

pub(super) struct AcceptedFence {
    fence: Fence,
    voters: Vec<NodeId>,
}

impl<S: StateMachine> Consensus<S> {
    /// Returns whether each of `reports` shows a current fence of this member. Otherwise its next
    /// polls request one.
    pub(super) fn acquire_fence(&mut self, reports: &[Report]) -> bool {
        let version = self.observed_version.max(self.get_state().map_or(0, S::get_version));
        let highest = reports.iter().filter_map(|report| report.fence).max();
        if self.own_fence.is_none_or(|own| own.version < version || Some(own) < highest) {
            let sequence = highest.map_or(0, |fence| fence.sequence.saturating_add(1));
            self.own_fence = Some(Fence { version, sequence, holder: self.incarnation });
        }
        reports.iter().all(|report| report.fence == self.own_fence)
    }

    /// Returns the highest fence that a process of `poller` has requested.
    pub(super) fn accept_fence(
        &mut self,
        poller: NodeId,
        requested: Option<Fence>,
    ) -> Option<Fence> {
        let previous = self.fences.get(&poller).map(|accepted| accepted.fence);
        if let Some(fence) = requested.filter(|_| requested > previous) {
            self.fences.insert(poller, AcceptedFence { fence, voters: self.get_voters().to_vec() });
        }
        previous.max(requested)
    }

    /// Whether another process of the sender's id may count as confirmed, so that the sender must not.
    pub(super) fn is_fenced(&self, sender: Sender) -> bool {
        let accepted = self.fences.get(&sender.node_id);
        if sender.is_admitted() {
            return accepted.is_some_and(|AcceptedFence { fence, .. }| {
                fence.holder != sender.incarnation && sender.join_version <= fence.version
            });
        }
        let get_join_version =
            |voter| self.get_state().map_or(0, |state| state.get_join_version(voter));
        !sender.is_recovering
            && accepted.is_none_or(|AcceptedFence { fence, voters }| {
                fence.holder != sender.incarnation
                    || voters != self.get_voters()
                    || voters.iter().any(|voter| get_join_version(*voter) > fence.version)
            })
    }

    /// A process without an admission can recover again. Any other needs a restart or a later admission.
    pub(super) fn handle_fenced(&mut self) {
        if !self.is_recovering && self.own_fence.is_none() {
            tracing::warn!(
                node = %self.node_id,
                "a copy of this data directory has taken over its controller vote; stop or restart this process"
            );
        }
        (self.is_recovering, self.own_fence) = (true, None);
    }
}
