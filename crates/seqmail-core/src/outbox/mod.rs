//! The sending end of the channels: committed sends wait here until their recipients commit them.
//!
//! Everything in this module is volatile. It is rebuilt from the shards' outbox chunks, so a
//! retransmission is identical to the original.

mod chunks;
mod data_message;
mod delays;
mod flow;
mod holds;
mod lane;
mod routing;

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use self::chunks::ChunkSet;
use self::data_message::DataMessageWriter;
use self::holds::Holds;
use self::lane::Lane;
use crate::config::Limits;
use crate::format::peer::{LaneId, LaneMessage, PeerMessage};
use crate::id::{ActorId, NodeId, ShardId};
use crate::image::ChunkId;
use crate::link::Links;
use crate::placement::Table;
use crate::time::Instant;

/// A change to a shard's outbox chunks, for that shard's next record.
pub(crate) struct ChunkChange {
    pub shard: ShardId,
    pub id: ChunkId,
    /// The deliveries that remain, or `None` if all are acknowledged.
    pub bytes: Option<Bytes>,
}

pub(crate) struct Outbox {
    chunks: ChunkSet,
    /// Indexed by destination shard.
    lanes: Vec<Lane>,
    /// Lanes that have ever had a delivery. In a large cluster with locality they are very few.
    used: Vec<ShardId>,
    /// Lanes that may have something to transmit.
    ready: Vec<ShardId>,
    next_lane_id: LaneId,
    table_version: u64,
    writer: DataMessageWriter,
    next_compaction_at: Instant,
    limits: Limits,
    backlogged_shards: FxHashSet<ShardId>,
    /// By (sender, recipient), with the recipient's shard.
    paused_pairs: FxHashMap<(ActorId, ActorId), ShardId>,
    holds: Holds,
    /// The set of refused destinations has changed.
    pub is_admission_changed: bool,
    pub routed_count: u64,
    pub retransmitted_count: u64,
}

impl Outbox {
    pub fn new(limits: Limits) -> Self {
        Self {
            chunks: ChunkSet::default(),
            lanes: Vec::new(),
            used: Vec::new(),
            ready: Vec::new(),
            next_lane_id: 0,
            table_version: 0,
            writer: DataMessageWriter::default(),
            next_compaction_at: Instant(0),
            limits,
            backlogged_shards: FxHashSet::default(),
            paused_pairs: FxHashMap::default(),
            holds: Holds::default(),
            is_admission_changed: false,
            routed_count: 0,
            retransmitted_count: 0,
        }
    }

    /// Iterates over the peers that owe a lane an answer. A peer can appear many times.
    pub fn iter_awaited_peers(&self) -> impl Iterator<Item = NodeId> {
        let paused: FxHashSet<_> = self.paused_pairs.values().collect();
        let held = self.used.iter().filter(|shard| self.holds.has_holds(**shard));
        let restricted = paused.into_iter().chain(held).map(|shard| &self.lanes[shard.to_index()]);
        self.iter_used_lanes()
            .filter(|lane| lane.is_waiting())
            .chain(restricted)
            .filter_map(Lane::get_peer)
    }

    pub fn take_chunk_changes(&mut self) -> Vec<ChunkChange> {
        mem::take(&mut self.chunks.changes)
    }

    /// Points each lane at its shard's current primary.
    pub fn handle_table(&mut self, table: &Table) {
        self.lanes.resize_with(table.assignments.len(), Lane::default);
        self.table_version = table.version;
        for (shard, assignment) in table.iter_assignments() {
            let awaited = &mut self.lanes[shard.to_index()].awaited_table_version;
            if awaited.take_if(|version| *version <= table.version).is_some() {
                self.schedule_lane(shard);
            }
            let target =
                assignment.get_serving_primary().map(|peer| (peer, assignment.primary_epoch));
            if self.lanes[shard.to_index()].target != target {
                self.lanes[shard.to_index()].target = target;
                self.reset_lane(shard);
            }
        }
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        let shards = self.used.iter().chain(self.paused_pairs.values()).copied();
        let shards = shards.filter(|shard| self.lanes[shard.to_index()].get_peer() == Some(peer));
        for shard in shards.collect::<BTreeSet<_>>() {
            self.reset_lane(shard);
        }
    }

    /// Forgets the sends of a shard that this node no longer runs. Its successor resends them.
    pub fn remove_source(&mut self, source: ShardId) {
        for held in self.holds.queues.values_mut() {
            held.retain(|delivery| self.chunks.get_source(delivery) != source);
        }
        for index in 0..self.lanes.len() {
            if self.lanes[index]
                .queue
                .iter()
                .any(|delivery| self.chunks.get_source(delivery) == source)
            {
                let shard = ShardId(index as u16);
                self.close_lane(shard);
                self.lanes[index]
                    .retain_deliveries(|delivery| self.chunks.get_source(delivery) != source);
                self.update_backlog(shard);
            }
        }
        self.chunks.remove_source(source);
        self.is_admission_changed |= self.holds.exempt_bytes.remove(&source).is_some();
    }

    /// Rewrites chunks older than `min_age` that a few stuck deliveries keep alive.
    pub fn compact_chunks(&mut self, now: Instant, min_age: Duration) {
        // Each pass reads every queue, so passes are rare.
        if now < self.next_compaction_at {
            return;
        }
        self.next_compaction_at = now + min_age / 2;
        let queued = self.lanes.iter_mut().flat_map(|lane| &mut lane.queue);
        self.chunks.compact(now, min_age, queued.chain(self.holds.queues.values_mut().flatten()));
    }

    /// Puts what the windows and links have room for into one data message per peer.
    /// Returns the number of other nodes written to.
    pub fn transmit(&mut self, links: &mut Links, node_id: NodeId, table_version: u64) -> usize {
        let mut ready = mem::take(&mut self.ready);
        ready.sort_by_key(|shard| self.lanes[shard.to_index()].get_peer());
        let peers: Vec<_> =
            ready.iter().map(|shard| self.lanes[shard.to_index()].get_peer()).collect();
        let (mut start, mut remote_count) = (0, 0);
        for group in peers.chunk_by(PartialEq::eq) {
            let shards = &ready[start..start + group.len()];
            start += group.len();
            if let Some(peer) = group[0]
                && self.transmit_to_peer(peer, shards, table_version, links)
            {
                remote_count += usize::from(peer != node_id);
            }
        }
        for shard in ready {
            self.lanes[shard.to_index()].is_ready = false;
            self.schedule_lane(shard);
        }
        remote_count
    }

    /// Whether `transmit` would send anything.
    pub fn can_transmit(&self, links: &Links) -> bool {
        self.ready.iter().any(|shard| {
            self.lanes[shard.to_index()]
                .get_peer()
                .is_none_or(|peer| self.has_link_room(peer, links))
        })
    }

    fn iter_used_lanes(&self) -> impl Iterator<Item = &Lane> {
        self.used.iter().map(|shard| &self.lanes[shard.to_index()])
    }

    fn has_link_room(&self, peer: NodeId, links: &Links) -> bool {
        links.get_backlog(peer) < 2 * self.limits.part_bytes
    }

    fn transmit_to_peer(
        &mut self,
        peer: NodeId,
        shards: &[ShardId],
        table_version: u64,
        links: &mut Links,
    ) -> bool {
        if !self.has_link_room(peer, links) {
            return false;
        }
        self.writer.start_message();
        for &shard in shards {
            let lane = &mut self.lanes[shard.to_index()];
            let Some((_, primary_epoch)) = lane.target.filter(|_| !lane.queue.is_empty()) else {
                continue;
            };
            if lane.id.is_none() {
                self.next_lane_id += 1;
                lane.open(self.next_lane_id, self.limits.get_min_window_bytes());
                let open = LaneMessage::Open { shard, primary_epoch, lane_id: self.next_lane_id };
                links.send(peer, PeerMessage::Lane(open), vec![]);
            }
            lane.write_section(shard, &mut self.writer, self.limits.part_bytes, &mut self.chunks);
        }
        let Some(data) = self.writer.finish_message() else {
            return false;
        };
        links.send(peer, PeerMessage::Lane(LaneMessage::Data { table_version }), data);
        true
    }

    fn close_lane(&mut self, shard: ShardId) {
        let lane = &mut self.lanes[shard.to_index()];
        self.retransmitted_count += lane.close() as u64;
        self.schedule_lane(shard);
    }

    fn schedule_lane(&mut self, shard: ShardId) {
        let lane = &mut self.lanes[shard.to_index()];
        if lane.can_send() && !mem::replace(&mut lane.is_ready, true) {
            self.ready.push(shard);
        }
    }
}
