//! The sending end of the channels: committed sends wait here until their recipients commit them.
//!
//! Everything in this module is volatile. It is rebuilt from the shards' outbox chunks, so a
//! retransmission is identical to the original.

mod ack_requests;
mod chunks;
mod data_message;
mod delays;
mod flow;
mod holds;
mod lane;
mod route;
mod route_cache;
mod routing;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::mem;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use self::chunks::ChunkSet;
use self::data_message::DataMessageWriter;
use self::holds::Holds;
use self::lane::Lane;
use self::route::PeerIndex;
use self::routing::PeerQueue;
use crate::config::{Limits, NodeConfig, Timeouts};
use crate::format::peer::{LaneId, LaneMessage};
use crate::frame::FrameWriter;
use crate::id::{ActorId, Epoch, NodeId, ShardId};
use crate::image::ChunkId;
use crate::io::MAX_FRAME_BYTES;
use crate::metrics::WorkCounts;
use crate::placement::Table;
use crate::time::Instant;

/// A data message takes no further section from this length, so that the largest still fits a frame.
const MAX_DATA_BYTES: usize = MAX_FRAME_BYTES / 8;

/// A change to a shard's outbox chunks, for that shard's next record.
pub(crate) struct ChunkChange {
    pub shard: ShardId,
    pub id: ChunkId,
    /// The deliveries that remain, or `None` if all are acknowledged.
    pub bytes: Option<Bytes>,
}

/// The next data message for `peer`. The outbox counts it as sent.
pub(crate) struct OutgoingData<'a> {
    pub peer: NodeId,
    pub table_version: u64,
    /// Each must be sent before the data.
    pub lane_openings: Vec<LaneMessage>,
    writer: &'a mut DataMessageWriter,
}

/// What a sweep sends a peer next.
#[derive(Clone, Copy)]
enum SweepStage {
    Parts,
    Deliveries,
}

impl OutgoingData<'_> {
    pub fn write_body(self, frame: &mut FrameWriter) {
        self.writer.finish_message(frame);
    }
}

pub(crate) struct Outbox {
    chunks: ChunkSet,
    /// Indexed by destination shard.
    lanes: Vec<Lane>,
    /// Lanes that have ever had a delivery. In a large cluster with locality they are very few.
    used: Vec<ShardId>,
    /// Indexed by `PeerIndex`.
    peer_queues: Vec<PeerQueue>,
    peer_indexes: FxHashMap<NodeId, PeerIndex>,
    /// Peers that may have something to transmit.
    ready_peers: Vec<PeerIndex>,
    /// The rest of the current sweep, in reverse.
    sweep: Vec<(PeerIndex, SweepStage)>,
    lane_openings: Vec<LaneMessage>,
    /// Scratch space for the lanes of one data message.
    section_shards: Vec<ShardId>,
    last_lane_id: LaneId,
    /// A frame has the acks of all its sender's lanes.
    last_acked_peer: PeerIndex,
    table_version: u64,
    writer: DataMessageWriter,
    next_compaction_at: Instant,
    limits: Limits,
    backlogged_shards: FxHashSet<ShardId>,
    /// By (sender, recipient), with the recipient's shard.
    paused_pairs: FxHashMap<(ActorId, ActorId), ShardId>,
    holds: Holds,
    is_admission_changed: bool,
    retransmitted_count: u64,
}

impl Outbox {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            chunks: ChunkSet::new(config.limits.min_route_length),
            lanes: Vec::new(),
            used: Vec::new(),
            peer_queues: vec![PeerQueue::new(None)],
            peer_indexes: FxHashMap::default(),
            ready_peers: Vec::new(),
            sweep: Vec::new(),
            lane_openings: Vec::new(),
            section_shards: Vec::new(),
            last_lane_id: 0,
            last_acked_peer: 0,
            table_version: 0,
            writer: DataMessageWriter::default(),
            next_compaction_at: Instant(0),
            limits: config.limits.clone(),
            backlogged_shards: FxHashSet::default(),
            paused_pairs: FxHashMap::default(),
            holds: Holds::default(),
            is_admission_changed: false,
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
        for index in self.lanes.len()..table.assignments.len() {
            self.lanes.push(Lane::default());
            self.chunks.routes.set_peer(ShardId(index as u16), 0);
        }
        self.table_version = table.version;
        for (shard, assignment) in table.iter_assignments() {
            let awaited = &mut self.lanes[shard.to_index()].awaited_table_version;
            if awaited.take_if(|version| *version <= table.version).is_some() {
                self.schedule_lane(shard);
            }
            let target =
                assignment.get_serving_primary().map(|peer| (peer, assignment.primary_epoch));
            if self.lanes[shard.to_index()].target != target {
                self.retarget_lane(shard, target);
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
        self.expand_chunks(|chunks, chunk| chunks.get_source(chunk) == source);
        for held in self.holds.queues.values_mut() {
            held.retain(|delivery| self.chunks.get_source(delivery.chunk) != source);
        }
        for shard in self.used.clone() {
            let mut queue = self.lanes[shard.to_index()].queue.iter();
            if queue.any(|delivery| self.chunks.get_source(delivery.chunk) == source) {
                self.close_lane(shard);
                self.lanes[shard.to_index()]
                    .retain_deliveries(|delivery| self.chunks.get_source(delivery.chunk) != source);
                self.update_backlog(shard);
            }
        }
        self.chunks.remove_source(source);
        self.is_admission_changed |= self.holds.exempt_bytes.remove(&source).is_some();
    }

    /// Forgets unused routes, and rewrites old chunks that a few stuck deliveries keep alive.
    pub fn compact_chunks(&mut self, now: Instant, timeouts: &Timeouts) {
        // A receiver keeps an unused route for at least `idle_pair`.
        self.chunks.routes.remove_unused(now, timeouts.idle_pair / 2);
        // Each pass reads every queue, so passes are rare.
        if now < self.next_compaction_at {
            return;
        }
        let min_age = timeouts.park_delay;
        self.next_compaction_at = now + min_age / 2;
        if self.chunks.get_max_age(now) < min_age {
            return;
        }
        self.expand_chunks(|chunks, chunk| now - chunks.get_written_at(chunk) >= min_age);
        let queued = self.lanes.iter_mut().flat_map(|lane| &mut lane.queue);
        self.chunks.compact(now, min_age, queued.chain(self.holds.queues.values_mut().flatten()));
    }

    /// Starts a sweep of the peers whose links have room, and which `poll_data` must finish.
    /// `get_backlog` returns the bytes that wait for a peer's link.
    pub fn start_sweep(&mut self, get_backlog: impl Fn(NodeId) -> usize) {
        for &index in self.ready_peers.iter().rev() {
            if self.has_link_room(index, &get_backlog) {
                self.sweep.extend([(index, SweepStage::Deliveries), (index, SweepStage::Parts)]);
            }
        }
    }

    /// Returns the sweep's next message. Those of one peer are adjacent.
    pub fn poll_data(&mut self) -> Option<OutgoingData<'_>> {
        while let Some((index, stage)) = self.sweep.pop() {
            let peer = self.peer_queues[index as usize].peer.expect("a link has room");
            self.writer.start_message();
            match stage {
                SweepStage::Parts => self.write_parts(index, peer),
                SweepStage::Deliveries => self.write_deliveries(index),
            }
            if !self.writer.is_empty() {
                let (table_version, lane_openings) =
                    (self.table_version, mem::take(&mut self.lane_openings));
                let writer = &mut self.writer;
                return Some(OutgoingData { peer, table_version, lane_openings, writer });
            }
        }
        self.ready_peers.retain(|index| {
            let queue = &mut self.peer_queues[*index as usize];
            queue.is_ready = queue.has_work();
            queue.is_ready
        });
        None
    }

    /// Returns whether the set of refused destinations has changed since `clear_admission_change`.
    pub fn is_admission_changed(&self) -> bool {
        self.is_admission_changed
    }

    pub fn clear_admission_change(&mut self) {
        self.is_admission_changed = false;
    }

    pub fn get_retransmitted_count(&self) -> u64 {
        self.retransmitted_count
    }

    pub fn get_work_counts(&self) -> WorkCounts {
        self.writer.counts
    }

    /// Whether a sweep would send anything.
    pub fn can_transmit(&self, get_backlog: impl Fn(NodeId) -> usize) -> bool {
        self.ready_peers.iter().any(|&index| {
            self.peer_queues[index as usize].has_work() && self.has_link_room(index, &get_backlog)
        })
    }

    fn iter_used_lanes(&self) -> impl Iterator<Item = &Lane> {
        self.used.iter().map(|shard| &self.lanes[shard.to_index()])
    }

    fn has_link_room(&self, index: PeerIndex, get_backlog: impl Fn(NodeId) -> usize) -> bool {
        let peer = self.peer_queues[index as usize].peer;
        peer.is_some_and(|peer| get_backlog(peer) < 2 * self.limits.part_bytes)
    }

    /// Writes the expanded deliveries of the peer's lanes.
    fn write_deliveries(&mut self, index: PeerIndex) {
        let mut shards = mem::take(&mut self.peer_queues[index as usize].ready_lanes).into_iter();
        while self.writer.get_length() < MAX_DATA_BYTES
            && let Some(shard) = shards.next()
        {
            let lane = &mut self.lanes[shard.to_index()];
            lane.is_ready = false;
            if !lane.can_send() {
                continue;
            }
            let window_bytes = self.limits.get_min_window_bytes();
            self.lane_openings.extend(lane.open_if_closed(
                shard,
                &mut self.last_lane_id,
                window_bytes,
            ));
            lane.write_section(shard, &mut self.writer, self.limits.part_bytes, &mut self.chunks);
            self.schedule_lane(shard);
        }
        self.peer_queues[index as usize].ready_lanes.splice(..0, shards);
    }

    fn retarget_lane(&mut self, shard: ShardId, target: Option<(NodeId, Epoch)>) {
        let old_index = self.lanes[shard.to_index()].peer_index;
        self.expand_parts(old_index);
        let PeerQueue { shards, ready_lanes, .. } = &mut self.peer_queues[old_index as usize];
        [shards, ready_lanes].into_iter().for_each(|list| list.retain(|other| *other != shard));
        let peer_index = target.map_or(0, |(peer, _)| {
            *self.peer_indexes.entry(peer).or_insert_with(|| {
                self.peer_queues.push(PeerQueue::new(Some(peer)));
                self.peer_queues.len() as PeerIndex - 1
            })
        });
        let lane = &mut self.lanes[shard.to_index()];
        (lane.target, lane.peer_index, lane.is_ready) = (target, peer_index, false);
        self.peer_queues[peer_index as usize].shards.push(shard);
        self.chunks.routes.set_peer(shard, peer_index);
        self.reset_lane(shard);
    }

    fn close_lane(&mut self, shard: ShardId) {
        let lane = &mut self.lanes[shard.to_index()];
        self.retransmitted_count += lane.close(&self.chunks) as u64;
        self.schedule_lane(shard);
    }

    fn schedule_lane(&mut self, shard: ShardId) {
        let lane = &mut self.lanes[shard.to_index()];
        if lane.can_send() && !mem::replace(&mut lane.is_ready, true) {
            let queue = &mut self.peer_queues[lane.peer_index as usize];
            queue.ready_lanes.push(shard);
            if !mem::replace(&mut queue.is_ready, true) {
                self.ready_peers.push(lane.peer_index);
            }
        }
    }
}
