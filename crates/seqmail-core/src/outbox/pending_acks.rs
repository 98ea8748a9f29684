//! The acks that this node owes. Those of all its lanes from one peer leave as one message, with the next
//! data for that peer if there is any.

use std::mem;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::format::peer::{LaneAck, LaneMessage};
use crate::id::NodeId;
use crate::time::Instant;

#[derive(Default)]
pub(crate) struct PendingAcks {
    peers: FxHashMap<NodeId, PeerAcks>,
    /// The peers that are `is_listed`, which include all with an ack.
    listed_peers: Vec<NodeId>,
    /// The peers whose senders are about to stall.
    urgent_peers: Vec<NodeId>,
}

#[derive(Default)]
struct PeerAcks {
    /// At most one for each shard.
    acks: Vec<LaneAck>,
    /// When the first was added.
    added_at: Instant,
    taken_at: Instant,
    is_listed: bool,
}

impl PendingAcks {
    /// Replaces any pending ack of the same shard.
    #[inline]
    pub fn add_ack(&mut self, now: Instant, peer: NodeId, ack: LaneAck) {
        let entry = self.peers.entry(peer).or_default();
        if entry.acks.is_empty() {
            entry.acks.reserve(8);
            entry.added_at = now;
            self.listed_peers.extend((!mem::replace(&mut entry.is_listed, true)).then_some(peer));
        }
        match entry.acks.iter_mut().find(|other| other.shard == ack.shard) {
            Some(other) => *other = ack,
            None => entry.acks.push(ack),
        }
    }

    /// The peer's acks must not wait for another frame.
    pub fn mark_urgent(&mut self, peer: NodeId) {
        self.urgent_peers.push(peer);
    }

    /// Returns when `take_acks` last had a result for `peer`.
    pub fn get_taken_at(&self, peer: NodeId) -> Instant {
        self.peers.get(&peer).map(|entry| entry.taken_at).unwrap_or_default()
    }

    #[inline]
    pub fn take_acks(&mut self, now: Instant, peer: NodeId) -> Option<LaneMessage> {
        self.peers.get_mut(&peer)?.take_acks(now)
    }

    /// Returns a peer that needs a frame, with those of its acks that have not been taken.
    pub fn poll_urgent_acks(&mut self, now: Instant) -> Option<(NodeId, Option<LaneMessage>)> {
        let peer = self.urgent_peers.pop()?;
        Some((peer, self.take_acks(now, peer)))
    }

    /// Calls `send` with the acks of each peer whose first has waited for `min_age`.
    pub fn drain_acks(
        &mut self,
        now: Instant,
        min_age: Duration,
        mut send: impl FnMut(NodeId, LaneMessage),
    ) {
        self.listed_peers.retain(|peer| {
            let Some(entry) = self.peers.get_mut(peer) else { return false };
            if now - entry.added_at >= min_age {
                entry.take_acks(now).into_iter().for_each(|message| send(*peer, message));
            }
            entry.is_listed = !entry.acks.is_empty();
            entry.is_listed
        });
    }

    /// A peer that has restarted uses the ids of its lanes again.
    pub(super) fn remove_peer(&mut self, peer: NodeId) {
        if !planted_bug!(AcknowledgementOutlastsLink) {
            self.peers.remove(&peer);
        }
    }
}

impl PeerAcks {
    fn take_acks(&mut self, now: Instant) -> Option<LaneMessage> {
        (!self.acks.is_empty()).then(|| {
            self.taken_at = now;
            LaneMessage::Ack(mem::take(&mut self.acks))
        })
    }
}
