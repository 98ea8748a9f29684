//! The sending end of the channels: committed sends wait here until their recipients commit them.
//!
//! Everything in this module is volatile. It is rebuilt from the shards' outbox chunks, so a
//! retransmission is identical to the original.
//!
//! A chunk becomes rounds (`round`) of its shard's route (`source_route`), and a round has a part for
//! each peer (`peer_lanes`). A sweep (`sweep`) writes each part through its peer's share of the route
//! (`link_route`). A lane that cannot take a part falls back to its own queue (`expansion`).

mod ack_requests;
mod chunks;
mod data_message;
mod delays;
mod expansion;
mod flow;
mod holds;
mod lane;
mod lane_queue;
mod lane_set;
mod link_route;
mod peer_lanes;
mod pending_acks;
mod round;
mod round_set;
mod source_route;
mod sweep;
#[cfg(test)]
mod tests;

use std::mem;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use self::chunks::ChunkSet;
use self::data_message::DataMessageWriter;
use self::holds::Holds;
use self::lane::Lane;
use self::lane_set::{LaneKey, PeerIndex};
use self::peer_lanes::PeerLanes;
pub(crate) use self::pending_acks::PendingAcks;
use self::round::ChunkCursor;
use self::round_set::RoundSet;
use self::sweep::{MAX_PART_FACTOR, Sweep};
use crate::config::{Limits, NodeConfig};
use crate::format::peer::LaneId;
use crate::id::{ActorId, Epoch, NodeId, ShardId};
use crate::image::ChunkId;
use crate::metrics::WorkCounts;
use crate::placement::{ShardMap, Table};
use crate::time::Instant;

/// A peer's unsent parts are not charged to its lanes, so they hold only this fraction of a lane's limit.
const QUEUE_LIMIT_DIVISOR: usize = 4;

/// A change to a shard's outbox chunks, for that shard's next record.
pub(crate) struct ChunkChange {
    pub shard: ShardId,
    pub id: ChunkId,
    /// The deliveries that remain, or `None` if all are acknowledged.
    pub bytes: Option<Bytes>,
}

pub(crate) struct Outbox {
    chunks: ChunkSet,
    rounds: RoundSet,
    /// By `PeerIndex`.
    peers: Vec<PeerLanes>,
    peer_indexes: FxHashMap<Option<NodeId>, SmallVec<[PeerIndex; 2]>>,
    /// By destination shard.
    lane_keys: Vec<LaneKey>,
    /// Peers that have ever had a delivery. In a large cluster with locality they are very few.
    used_peers: Vec<PeerIndex>,
    /// Peers that may have something to transmit.
    ready_peers: Vec<PeerIndex>,
    sweep: Sweep,
    last_lane_id: LaneId,
    table_version: u64,
    writer: DataMessageWriter,
    next_compaction_at: Instant,
    limits: Limits,
    /// A receiver keeps an unused route for at least twice as long.
    route_period: Duration,
    backlogged_shards: FxHashSet<ShardId>,
    /// By (sender, recipient), with the recipient's shard.
    paused_pairs: FxHashMap<(ActorId, ActorId), ShardId>,
    holds: Holds,
    pending_acks: PendingAcks,
    is_admission_changed: bool,
    /// A lane has been extended since `take_ack_requests`.
    has_dropped_request: bool,
    retransmitted_count: u64,
}

impl Outbox {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            chunks: ChunkSet::default(),
            rounds: RoundSet::default(),
            peers: Vec::new(),
            peer_indexes: FxHashMap::default(),
            lane_keys: Vec::new(),
            used_peers: Vec::new(),
            ready_peers: Vec::new(),
            sweep: Sweep::default(),
            last_lane_id: 0,
            table_version: 0,
            writer: DataMessageWriter::default(),
            next_compaction_at: Instant(0),
            limits: config.limits.clone(),
            route_period: config.timeouts.idle_pair / 2,
            backlogged_shards: FxHashSet::default(),
            paused_pairs: FxHashMap::default(),
            holds: Holds::default(),
            pending_acks: PendingAcks::default(),
            is_admission_changed: false,
            has_dropped_request: false,
            retransmitted_count: 0,
        }
    }

    /// Queues a committed chunk. A shard's chunks must arrive in order.
    pub fn add_chunk(
        &mut self,
        now: Instant,
        (source, id): (ShardId, ChunkId),
        bytes: &Bytes,
        shard_map: &ShardMap,
    ) {
        let mut cursor = ChunkCursor::new(bytes, shard_map, &self.lane_keys);
        let (mut delivery_count, mut blocked_peers) = (0, Vec::new());
        let origin = (source, self.chunks.get_vacant_key());
        self.rounds.add_chunk(now, origin, &mut cursor, |index, part| {
            let peer = &mut self.peers[index as usize];
            let is_large = part.message_bytes as usize > MAX_PART_FACTOR * self.limits.part_bytes;
            delivery_count += part.delivery_count as usize;
            peer.push_unsent_part(part);
            if !mem::replace(&mut peer.is_ready, true) {
                self.ready_peers.push(index);
                self.used_peers.extend((!mem::replace(&mut peer.is_used, true)).then_some(index));
            }
            if is_large
                || peer.node.is_none()
                || peer.get_unsent_bytes() > self.limits.lane_queue_bytes / QUEUE_LIMIT_DIVISOR
            {
                blocked_peers.push(index);
            }
        });
        self.chunks.insert(
            now,
            (source, id),
            bytes.clone(),
            cursor.message_offsets,
            delivery_count,
        );
        blocked_peers.into_iter().for_each(|peer| self.expand_unsent_parts(peer));
    }

    /// Iterates over the peers that owe a lane an answer. A peer can appear many times.
    pub fn iter_awaited_peers(&self) -> impl Iterator<Item = NodeId> {
        let paused: FxHashSet<_> = self.paused_pairs.values().collect();
        let is_awaited = |lane: &Lane| lane.is_waiting() || self.holds.has_holds(lane.shard);
        let used = self.iter_used_peers().filter(move |peer| peer.lanes.iter().any(is_awaited));
        let get_peer = |shard: &ShardId| &self.peers[self.get_lane_key(*shard).get_peer() as usize];
        used.chain(paused.into_iter().map(get_peer)).filter_map(|peer| peer.node)
    }

    pub fn get_pending_acks(&mut self) -> &mut PendingAcks {
        &mut self.pending_acks
    }

    pub fn take_chunk_changes(&mut self) -> Vec<ChunkChange> {
        mem::take(&mut self.chunks.changes)
    }

    /// Points each lane at its shard's current primary.
    pub fn handle_table(&mut self, table: &Table) {
        let targets = table.iter_assignments().map(|(_, assignment)| {
            assignment.get_receiving_primary().map(|peer| (peer, assignment.primary_epoch))
        });
        self.set_targets(table.version, targets);
    }

    pub fn handle_link_reset(&mut self, node: NodeId) {
        self.pending_acks.remove_peer(node);
        for index in self.peer_indexes.get(&Some(node)).cloned().unwrap_or_default() {
            for shard in self.peers[index as usize].list_shards() {
                self.reset_lane(shard);
            }
        }
    }

    /// Forgets the sends of a shard that this node no longer runs. Its successor resends them.
    pub fn remove_source(&mut self, source: ShardId) {
        self.expand_chunks(|chunks, chunk| chunks.get_source(chunk) == source);
        let is_kept = |chunks: &ChunkSet, chunk| chunks.get_source(chunk) != source;
        self.holds.remove_source(source, &self.chunks);
        let has_source = |lane: &&Lane| {
            lane.get_queue().is_some_and(|it| !it.iter().all(|it| is_kept(&self.chunks, it.chunk)))
        };
        let lanes = self.iter_used_lanes().filter(has_source);
        for shard in lanes.map(|lane| lane.shard).collect::<Vec<_>>() {
            self.close_lane(shard);
            let key = self.get_lane_key(shard);
            let queue = self.peers[key.get_peer() as usize].lanes[key.get_lane()].get_queue_mut();
            queue.retain_deliveries(|delivery| is_kept(&self.chunks, delivery.chunk));
            self.update_shrunk_lane(key);
        }
        self.chunks.remove_source(source);
        self.rounds.remove_route(source);
        self.is_admission_changed |=
            self.holds.exempt_bytes.remove(&source).is_some() || !self.holds.queues.is_empty();
    }

    /// Forgets an obsolete route, and rewrites the chunks of `min_age` that a few stuck deliveries keep alive.
    pub fn compact_chunks(&mut self, now: Instant, min_age: Duration) {
        self.rounds.remove_obsolete_route(now, self.route_period);
        // Each pass reads every queue, so passes are rare.
        if now < self.next_compaction_at {
            return;
        }
        self.next_compaction_at = now + min_age / 2;
        let keys = self.chunks.select_old_chunks(now, min_age, self.limits.shard_outbox_bytes / 2);
        if keys.is_empty() {
            return;
        }
        self.expand_chunks(|_, chunk| keys.contains(&chunk));
        let lanes = self.peers.iter_mut().flat_map(|peer| &mut peer.lanes);
        let queued = lanes.flat_map(Lane::iter_deliveries_mut);
        self.chunks.compact(now, &keys, queued.chain(self.holds.queues.values_mut().flatten()));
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
        self.writer.get_counts()
    }

    /// Whether no chunk, round, replaced route or charge is left.
    #[cfg(test)]
    pub fn is_idle(&self) -> bool {
        let is_charged = self.iter_used_lanes().any(|lane| lane.get_queued_bytes() > 0);
        self.rounds.is_empty() && self.chunks.get_max_source_bytes() == 0 && !is_charged
    }

    fn iter_used_peers(&self) -> impl Iterator<Item = &PeerLanes> {
        self.used_peers.iter().map(|index| &self.peers[*index as usize])
    }

    /// Includes vacant lanes, which are idle.
    fn iter_used_lanes(&self) -> impl Iterator<Item = &Lane> {
        self.iter_used_peers().flat_map(|peer| &peer.lanes)
    }

    #[inline(always)]
    fn get_lane_key(&self, shard: ShardId) -> LaneKey {
        self.lane_keys[shard.to_index()]
    }

    #[inline(always)]
    fn get_lane_mut(&mut self, key: LaneKey) -> &mut Lane {
        &mut self.peers[key.get_peer() as usize].lanes[key.get_lane()]
    }

    /// `targets` has each shard's primary and the epoch in which it started.
    pub(crate) fn set_targets(
        &mut self,
        table_version: u64,
        targets: impl Iterator<Item = Option<(NodeId, Epoch)>>,
    ) {
        self.table_version = table_version;
        let mut changed_peers = Vec::new();
        for (shard, target) in (0..=u16::MAX).map(ShardId).zip(targets) {
            let (node, primary_epoch) =
                (target.map(|it| it.0), target.map(|it| it.1).unwrap_or_default());
            let Some(&old_key) = self.lane_keys.get(shard.to_index()) else {
                let key = self.insert_lane(node, Lane::new(shard));
                self.get_lane_mut(key).primary_epoch = primary_epoch;
                self.lane_keys.push(key);
                continue;
            };
            let is_moved = self.peers[old_key.get_peer() as usize].node != node;
            let lane = self.get_lane_mut(old_key);
            if (1..=table_version).contains(&lane.awaited_table_version) {
                lane.awaited_table_version = 0;
                self.schedule_lane(old_key);
            }
            let old_epoch =
                mem::replace(&mut self.get_lane_mut(old_key).primary_epoch, primary_epoch);
            if is_moved {
                let key = self.move_lane(shard, node);
                changed_peers.extend([old_key.get_peer(), key.get_peer()]);
            }
            if is_moved || old_epoch != primary_epoch {
                self.reset_lane(shard);
            }
        }
        changed_peers.sort_unstable();
        changed_peers.dedup();
        if !changed_peers.is_empty() && !planted_bug!(RouteOutlastsMove) {
            self.rounds.relink_peers(&changed_peers, &self.lane_keys);
        }
    }

    /// Gives the lane, with all its deliveries in its queue, to `node`.
    fn move_lane(&mut self, shard: ShardId, node: Option<NodeId>) -> LaneKey {
        let old_key = self.get_lane_key(shard);
        self.close_lane(shard);
        self.expand_unsent_parts(old_key.get_peer());
        let old_peer = &mut self.peers[old_key.get_peer() as usize];
        let (lane, was_used) = (old_peer.remove_lane(old_key.get_lane()), old_peer.is_used);
        let key = self.insert_lane(node, lane);
        if was_used && !mem::replace(&mut self.peers[key.get_peer() as usize].is_used, true) {
            self.used_peers.push(key.get_peer());
        }
        self.lane_keys[shard.to_index()] = key;
        key
    }

    fn insert_lane(&mut self, node: Option<NodeId>, lane: Lane) -> LaneKey {
        let indexes = self.peer_indexes.entry(node).or_default();
        let vacant = indexes.iter().copied().find(|it| self.peers[*it as usize].has_vacant_lane());
        let index = vacant.unwrap_or_else(|| {
            indexes.push(self.peers.len() as PeerIndex);
            self.peers.push(PeerLanes::new(node));
            self.rounds.set_peer_count(self.peers.len());
            self.peers.len() as PeerIndex - 1
        });
        LaneKey::new(index, self.peers[index as usize].insert_lane(lane))
    }

    fn close_lane(&mut self, shard: ShardId) {
        let key = self.get_lane_key(shard);
        let peer = &mut self.peers[key.get_peer() as usize];
        peer.expand_sent_parts(key.get_lane(), &mut self.rounds, &mut self.chunks);
        self.retransmitted_count += peer.lanes[key.get_lane()].close() as u64;
        self.schedule_lane(key);
    }

    #[inline(always)]
    fn schedule_lane(&mut self, key: LaneKey) {
        let peer = &mut self.peers[key.get_peer() as usize];
        if peer.lanes[key.get_lane()].can_send() && peer.node.is_some() {
            peer.ready_set.insert(key.get_lane());
            if !mem::replace(&mut peer.is_ready, true) {
                self.ready_peers.push(key.get_peer());
            }
        }
    }
}
