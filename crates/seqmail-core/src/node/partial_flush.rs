//! The flush after inputs that only bring a round closer to its next stage.
//!
//! Most of a node's wake-ups are for one of a round's frames, records or confirmations, of which only
//! the last gives it work. Whatever this leaves undone, the full flush of the next tick does.

use std::mem;

use smallvec::SmallVec;

use super::Node;
use crate::format::peer::{EvidenceMessage, LaneMessage, PeerMessage, ReplicationMessage};
use crate::id::ShardId;
use crate::replication::Replica;

/// What the frames and journal writes since the last flush have brought.
#[derive(Default)]
pub(super) struct PendingInputs {
    pub needs_full_flush: bool,
    has_lane_message: bool,
    pub has_commit_input: bool,
    /// The shards whose replicas have had an input.
    pub shards: SmallVec<[ShardId; 16]>,
}

impl PendingInputs {
    pub fn add_message(&mut self, message: &PeerMessage) {
        use ReplicationMessage::{Durable, Update};
        match *message {
            PeerMessage::Lane(LaneMessage::Data { .. } | LaneMessage::Ack(_)) => {
                self.has_lane_message = true
            }
            PeerMessage::Replication { shard, message: Update(..) | Durable { .. }, .. } => {
                self.has_commit_input = true;
                self.shards.push(shard);
            }
            PeerMessage::Evidence(EvidenceMessage::StoreFloors(_)) => self.has_commit_input = true,
            PeerMessage::Evidence(EvidenceMessage::Synced(_)) => {}
            _ => self.needs_full_flush = true,
        }
    }
}

impl Node {
    /// Replaces [`Node::flush`] if it returns true, and makes no turn ready. Since the last flush, the
    /// node must have had no answer to a query and no result of a job.
    pub fn try_partial_flush(&mut self) -> bool {
        let inputs = mem::take(&mut self.pending_inputs);
        let is_sufficient = !inputs.needs_full_flush
            && self.now < self.deadline
            && self.deferred_acks.is_empty()
            && (!inputs.has_lane_message || self.can_lanes_wait())
            && inputs.shards.into_iter().all(|shard| self.advance_without_commit(shard));
        if !is_sufficient {
            self.pending_inputs.needs_full_flush = true;
            return false;
        }
        if inputs.has_commit_input || self.now >= self.witness_deadline.min(self.write_deadline) {
            self.flush_witnesses();
            self.write_journal();
        }
        self.flush_links();
        self.deadline = self.deadline.min(self.links.get_deadline());
        self.pending_inputs.needs_full_flush =
            !self.links.sender.loopback.is_empty() || !self.links.events.is_empty();
        !self.pending_inputs.needs_full_flush
    }

    /// Whether the received data waits for the rest of its round, and the acks have unblocked nothing.
    fn can_lanes_wait(&mut self) -> bool {
        let (mut has_ordinary_message, mut is_congested) = (false, false);
        for host in self.iter_active_hosts() {
            if host.has_blocked_sender() || host.has_flow_message() {
                return false;
            }
            has_ordinary_message |= host.has_ordinary_arrival();
            is_congested |= host.is_congested();
        }
        if has_ordinary_message && is_congested {
            return false;
        }
        let release_at =
            self.schedule.get_arrival_deadline(self.received_count, has_ordinary_message);
        self.deadline = self.deadline.min(release_at);
        self.now < release_at
            && self.full_shards.is_empty()
            && !self.shards.has_loan()
            && !self.outbox.is_admission_changed()
            && !self.outbox.can_transmit(|peer| self.links.sender.get_backlog(peer))
    }

    /// Returns false if the replica has anything for the other stages of a flush.
    fn advance_without_commit(&mut self, shard: ShardId) -> bool {
        let is_steady = |replica: &Replica| replica.is_idle() && replica.get_report().is_none();
        let Some(local) = self.shards.get_mut(shard) else { return true };
        if local.host.is_none() {
            return is_steady(&local.replica);
        }
        let previous_index = local.replica.get_commit_index();
        self.advance_replica(shard);
        let replica = &self.shards[shard].replica;
        is_steady(replica) && replica.get_commit_index() == previous_index
    }
}
