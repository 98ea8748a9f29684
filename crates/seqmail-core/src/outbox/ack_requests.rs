//! Asks receivers for their acknowledgements while sends have no room.
//!
//! A receiver sees only its own window. Without a request it records a receipt after
//! `Timeouts::receipt_delay`, and sends the acknowledgement with its next frame.

use super::Outbox;
use crate::format::peer::LaneMessage;
use crate::id::{NodeId, ShardId};

impl Outbox {
    /// Whether `take_ack_requests` may have a result although no lane has a new section.
    pub fn may_need_ack_request(&self) -> bool {
        self.is_admission_changed || self.has_dropped_request
    }

    /// Returns requests for the acknowledgements of the backlogged lanes, and of those that keep the outbox of
    /// one of `full_sources` full. Each section is asked for once.
    pub fn take_ack_requests(&mut self, full_sources: &[ShardId]) -> Vec<(NodeId, LaneMessage)> {
        let mut requests = Vec::new();
        self.has_dropped_request = false;
        if full_sources.is_empty() && self.backlogged_shards.is_empty() {
            return requests;
        }
        let is_full = |chunk| full_sources.contains(&self.chunks.get_source(chunk));
        for &index in &self.used_peers {
            let peer = &mut self.peers[index as usize];
            let Some(node) = peer.node else { continue };
            for index in 0..peer.lanes.len() {
                let lane = &peer.lanes[index];
                let has_full_source = || {
                    let parts =
                        peer.iter_sent_parts(index).map(|(_, it)| self.rounds.get_chunk(it));
                    let queued = lane.get_queue().into_iter().flat_map(|it| it.iter_sent_chunks());
                    parts.chain(queued).any(is_full)
                };
                if lane.has_unrequested_section()
                    && (self.backlogged_shards.contains(&lane.shard) || has_full_source())
                {
                    requests.push((node, peer.lanes[index].build_ack_request()));
                }
            }
        }
        requests
    }
}
