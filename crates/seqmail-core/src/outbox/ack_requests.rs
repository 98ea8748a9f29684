//! Asks receivers for their acknowledgements while sends have no room.
//!
//! A receiver sees only its own window. Without a request it records a receipt after
//! `Timeouts::receipt_delay`, and sends the acknowledgement with its next frame.

use super::Outbox;
use crate::format::peer::LaneMessage;
use crate::id::{NodeId, ShardId};

impl Outbox {
    /// Returns requests for the acknowledgements of the backlogged lanes, and of those that keep the outbox of
    /// one of `full_sources` full. Each section is asked for once.
    pub fn take_ack_requests(&mut self, full_sources: &[ShardId]) -> Vec<(NodeId, LaneMessage)> {
        let mut requests = Vec::new();
        if full_sources.is_empty() && self.backlogged_shards.is_empty() {
            return requests;
        }
        for &shard in &self.used {
            let lane = &mut self.lanes[shard.to_index()];
            let is_full = |chunk| full_sources.contains(&self.chunks.get_source(chunk));
            if lane.has_unrequested_section()
                && (self.backlogged_shards.contains(&shard) || lane.iter_sent_chunks().any(is_full))
                && let Some((peer, lane_id)) = lane.get_peer().zip(lane.id)
            {
                lane.mark_requested();
                requests.push((peer, LaneMessage::AckRequest { shard, lane_id }));
            }
        }
        requests
    }
}
