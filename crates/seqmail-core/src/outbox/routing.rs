//! Takes a committed chunk to its peers, in compiled form for as long as nothing is in its way.
//!
//! Each part of a chunk's route waits in its peer's queue, and is sent whole. A full window, a hold,
//! a closed lane or a long wait *expands* it to single deliveries in their lanes' queues. Whatever a
//! lane has queued precedes its segments in the peer's queue, so each pair stays in order.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;

use super::Outbox;
use super::chunks::{ChunkKey, ChunkSet};
use super::data_message::MAX_SECTION_DELIVERY_COUNT;
use super::lane::Lane;
use super::route::PeerIndex;
use crate::format::message::DELIVERY_OVERHEAD_BYTES;
use crate::id::{NodeId, ShardId};
use crate::image::ChunkId;
use crate::placement::ShardMap;
use crate::prefetch::prefetch;
use crate::time::Instant;

/// A peer's queue is not charged to its lanes, so it holds only this fraction of a lane's limit.
const QUEUE_LIMIT_DIVISOR: usize = 4;
/// A data message takes parts until it has this multiple of `Limits::part_bytes`, and none is larger.
const MAX_PART_FACTOR: usize = 3;
const MAX_PREFETCHED_LANES: usize = 16;

/// The unsent parts for one peer, in commit order.
#[derive(Default)]
pub(super) struct PeerQueue {
    /// `None` for the shards that have no primary.
    pub peer: Option<NodeId>,
    parts: VecDeque<QueuedPart>,
    pub queued_bytes: usize,
    /// The shards that the peer runs.
    pub shards: Vec<ShardId>,
    /// Lanes to the peer that may have deliveries to transmit.
    pub ready_lanes: Vec<ShardId>,
    /// It is in `Outbox::ready_peers`.
    pub is_ready: bool,
}

#[derive(Clone, Copy)]
struct QueuedPart {
    chunk: ChunkKey,
    index: u32,
    message_bytes: usize,
}

impl PeerQueue {
    pub fn new(peer: Option<NodeId>) -> Self {
        Self { peer, ..Self::default() }
    }

    pub fn has_work(&self) -> bool {
        !self.parts.is_empty() || !self.ready_lanes.is_empty()
    }
}

impl Outbox {
    /// Queues a committed chunk. A shard's chunks must arrive in order.
    pub fn add_chunk(
        &mut self,
        now: Instant,
        origin: (ShardId, ChunkId),
        bytes: &Bytes,
        shard_map: &ShardMap,
    ) {
        let chunk = self.chunks.insert(now, origin, bytes.clone(), shard_map);
        let route = self.chunks.get_route(chunk);
        let mut blocked_peers = Vec::new();
        for (index, part) in (0..).zip(&route.parts) {
            let runs = route.get_message_runs(part);
            let message_bytes = self.chunks.count_message_bytes(chunk, runs);
            let queue = &mut self.peer_queues[part.peer as usize];
            if !mem::replace(&mut queue.is_ready, true) {
                self.ready_peers.push(part.peer);
            }
            queue.parts.push_back(QueuedPart { chunk, index, message_bytes });
            queue.queued_bytes += message_bytes;
            let is_held = || {
                route.get_segments(part).iter().any(|segment| self.holds.has_holds(segment.shard))
            };
            if queue.peer.is_none()
                || queue.queued_bytes > self.limits.lane_queue_bytes / QUEUE_LIMIT_DIVISOR
                || message_bytes > MAX_PART_FACTOR * self.limits.part_bytes
                || (!self.holds.queues.is_empty() && is_held())
            {
                blocked_peers.push(part.peer);
            }
        }
        blocked_peers.into_iter().for_each(|peer| self.expand_parts(peer));
    }

    /// Writes the peer's parts, and expands them from the first that a lane has no room for.
    pub(super) fn write_parts(&mut self, index: PeerIndex, peer: NodeId) {
        let parts = &self.peer_queues[index as usize].parts;
        if parts.len() > 1 {
            parts
                .iter()
                .for_each(|part| self.chunks.get_route(part.chunk).prefetch_part(part.index));
            self.prefetch_lanes(index);
        }
        let mut shards = mem::take(&mut self.section_shards);
        let mut is_blocked = false;
        while self.writer.get_length() < MAX_PART_FACTOR * self.limits.part_bytes
            && let Some(&queued) = self.peer_queues[index as usize].parts.front()
        {
            is_blocked = !self.add_part(queued, peer, &mut shards);
            if is_blocked {
                break;
            }
            let queue = &mut self.peer_queues[index as usize];
            queue.parts.pop_front();
            queue.queued_bytes -= queued.message_bytes;
        }
        for shard in shards.drain(..) {
            let lane = &mut self.lanes[shard.to_index()];
            lane.write_compiled_section(shard, &mut self.writer, &mut self.chunks);
            self.check_lane_backlog(shard);
        }
        self.section_shards = shards;
        if is_blocked {
            self.expand_parts(index);
        }
    }

    /// Adds the part's messages to the writer and its segments to their lanes' next sections, if
    /// every lane has room. Appends the lanes that start a section to `shards`.
    fn add_part(
        &mut self,
        QueuedPart { chunk, index, message_bytes }: QueuedPart,
        peer: NodeId,
        shards: &mut Vec<ShardId>,
    ) -> bool {
        let route = self.chunks.get_route(chunk);
        let part = &route.parts[index as usize];
        let segments = route.get_segments(part);
        // An exact division of the bytes would read every delivery.
        let mean_bytes = message_bytes.div_ceil(part.message_count as usize);
        let get_cost = |message_count: u32, delivery_count: u32| {
            message_count as usize * mean_bytes + delivery_count as usize * DELIVERY_OVERHEAD_BYTES
        };
        let min_window_bytes = self.limits.get_min_window_bytes();
        let has_room = segments.iter().all(|segment| {
            let cost = get_cost(segment.message_count, segment.delivery_count);
            segment.delivery_count as usize <= MAX_SECTION_DELIVERY_COUNT
                && self.lanes[segment.shard.to_index()].has_room_for_segment(cost, min_window_bytes)
        });
        if !has_room {
            return false;
        }
        let first_message =
            self.writer.add_messages(chunk, route.get_message_runs(part), &self.chunks);
        for (segment_index, segment) in part.segments.clone().zip(segments) {
            let (shard, lane) = (segment.shard, &mut self.lanes[segment.shard.to_index()]);
            assert_eq!(lane.get_peer(), Some(peer), "the route to shard {shard} is outdated");
            self.lane_openings.extend(lane.open_if_closed(
                shard,
                &mut self.last_lane_id,
                min_window_bytes,
            ));
            let cost = get_cost(segment.message_count, segment.delivery_count);
            if lane.push_segment(chunk, segment_index, segment.delivery_count, first_message, cost)
            {
                shards.push(shard);
            }
        }
        true
    }

    /// Moves the deliveries of the peer's unsent parts to their lanes' queues, or to their holds.
    pub(super) fn expand_parts(&mut self, peer: PeerIndex) {
        let queue = &mut self.peer_queues[peer as usize];
        queue.queued_bytes = 0;
        for QueuedPart { chunk, index, .. } in mem::take(&mut queue.parts) {
            for index in self.chunks.get_route(chunk).parts[index as usize].segments.clone() {
                let segment = &mut self.chunks.get_route_mut(chunk).segments[index as usize];
                // The receiver forgets a route that is not used.
                segment.installed_lane_id = None;
                let shard = segment.shard;
                let has_holds = self.holds.has_holds(shard);
                for delivery in self.chunks.iter_deliveries(chunk, index) {
                    if !(has_holds && self.holds.try_hold(shard, delivery, &self.chunks)) {
                        self.lanes[shard.to_index()].push(delivery);
                    }
                }
                self.schedule_lane(shard);
                self.check_lane_backlog(shard);
            }
        }
    }

    /// Expands every part and every sent segment of the chunks that `is_selected` names.
    pub(super) fn expand_chunks(&mut self, is_selected: impl Fn(&ChunkSet, ChunkKey) -> bool) {
        for peer in 0..self.peer_queues.len() {
            if self.peer_queues[peer].parts.iter().any(|part| is_selected(&self.chunks, part.chunk))
            {
                self.expand_parts(peer as PeerIndex);
            }
        }
        for shard in &self.used {
            let lane = &mut self.lanes[shard.to_index()];
            if lane.iter_compiled_chunks().any(|chunk| is_selected(&self.chunks, chunk)) {
                lane.expand_sections(&self.chunks);
            }
        }
    }

    /// Loads the peer's lanes. One at a time, each would take two dependent cache misses.
    #[inline]
    pub(super) fn prefetch_lanes(&self, peer: PeerIndex) {
        let shards = self.peer_queues[peer as usize].shards.iter().take(MAX_PREFETCHED_LANES);
        let lanes = shards.map(|shard| &self.lanes[shard.to_index()]);
        lanes.clone().for_each(prefetch);
        lanes.for_each(Lane::prefetch_sections);
    }

    /// Call when a lane has grown.
    #[inline]
    fn check_lane_backlog(&mut self, shard: ShardId) {
        let lane = &mut self.lanes[shard.to_index()];
        if !mem::replace(&mut lane.is_used, true) {
            self.used.push(shard);
        }
        if lane.get_queued_bytes() > self.limits.lane_queue_bytes {
            self.is_admission_changed |= self.backlogged_shards.insert(shard);
        }
    }
}
