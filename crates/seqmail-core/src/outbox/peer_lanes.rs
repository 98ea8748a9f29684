//! All that the outbox keeps for one peer: its lanes in one array, and the parts that they share.
//!
//! A part waits here from its commit until its last lane has acknowledged it. Whatever a lane has queued
//! itself precedes its share of the unsent parts, so each pair stays in order.

use std::collections::VecDeque;
use std::ops::Range;

use super::chunks::ChunkSet;
use super::lane::Lane;
use super::lane_set::{LaneSet, MAX_LANE_COUNT};
use super::round::Part;
use super::round_set::RoundSet;
use crate::format::peer::LaneAck;
use crate::id::{NodeId, ShardId};
use crate::prefetch::prefetch;

#[derive(Default)]
pub(super) struct PeerLanes {
    /// `None` for the shards that have no primary.
    pub node: Option<NodeId>,
    /// A lane keeps its index. Those that are not in `lane_set` are vacant.
    pub lanes: Vec<Lane>,
    lane_set: LaneSet,
    /// The lanes that may have queued deliveries to transmit.
    pub ready_set: LaneSet,
    /// In commit order.
    unsent_parts: VecDeque<Part>,
    unsent_bytes: usize,
    /// Each with the number of its data message. A finished one has no lane.
    sent_parts: VecDeque<(u64, Part)>,
    finished_count: usize,
    /// The number of the last data message.
    pub message_number: u64,
    /// It is in `Outbox::ready_peers`, and in `Outbox::used_peers`.
    pub is_ready: bool,
    pub is_used: bool,
}

impl PeerLanes {
    pub fn new(node: Option<NodeId>) -> Self {
        Self { node, ..Self::default() }
    }

    pub fn has_vacant_lane(&self) -> bool {
        self.lane_set != LaneSet::ALL
    }

    /// Returns the lane's index. There must be a vacant one.
    pub fn insert_lane(&mut self, lane: Lane) -> usize {
        let index = self.lane_set.0.trailing_ones() as usize;
        assert!(index < MAX_LANE_COUNT, "peer {:?} has no vacant lane", self.node);
        self.lane_set.insert(index);
        match self.lanes.get_mut(index) {
            Some(vacant) => *vacant = lane,
            None => self.lanes.push(lane),
        }
        index
    }

    /// No part may have the lane.
    pub fn remove_lane(&mut self, index: usize) -> Lane {
        self.lane_set.remove(index);
        self.ready_set.remove(index);
        let vacant = Lane::new(self.lanes[index].shard);
        std::mem::replace(&mut self.lanes[index], vacant)
    }

    pub fn iter_lanes(&self) -> impl Iterator<Item = (usize, &Lane)> {
        self.lane_set.iter().map(|index| (index, &self.lanes[index]))
    }

    pub fn list_shards(&self) -> Vec<ShardId> {
        self.iter_lanes().map(|(_, lane)| lane.shard).collect()
    }

    pub fn has_work(&self) -> bool {
        !self.unsent_parts.is_empty() || !self.ready_set.is_empty()
    }

    /// Returns the bytes of the unsent parts, which no lane is charged for.
    pub fn get_unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    #[inline]
    pub fn prefetch_lanes(&self) {
        prefetch(&self.lanes[..]);
    }

    #[inline]
    pub fn prefetch_acked_state(&self) {
        self.prefetch_lanes();
        prefetch(self.sent_parts.as_slices().0);
    }

    #[inline]
    pub fn iter_unsent_parts(&self) -> impl Iterator<Item = &Part> {
        self.unsent_parts.iter()
    }

    #[inline]
    pub fn push_unsent_part(&mut self, part: Part) {
        self.unsent_bytes += part.message_bytes as usize;
        self.unsent_parts.push_back(part);
    }

    #[inline]
    pub fn pop_unsent_part(&mut self) -> Option<Part> {
        let part = self.unsent_parts.pop_front()?;
        self.unsent_bytes -= part.message_bytes as usize;
        Some(part)
    }

    /// The part is in the data message after `message_number`.
    #[inline]
    pub fn push_sent_part(&mut self, part: Part) {
        self.sent_parts.push_back((self.message_number + 1, part));
    }

    /// Iterates over the sent parts that lack any lane's ack.
    pub fn iter_unacked_parts(&self) -> impl Iterator<Item = &Part> {
        self.sent_parts.iter().map(|(_, part)| part).filter(|part| !part.lane_set.is_empty())
    }

    /// Iterates over the sent parts that lack this lane's ack, with the numbers of their data messages.
    pub fn iter_sent_parts(&self, lane: usize) -> impl Iterator<Item = &(u64, Part)> {
        let parts = self.sent_parts.range(self.find_unacked_range(lane));
        parts.filter(move |(_, part)| part.lane_set.contains(lane))
    }

    /// Moves the lane's share of the sent parts to its queue. They stay sent.
    pub fn expand_sent_parts(&mut self, lane: usize, rounds: &mut RoundSet, chunks: &mut ChunkSet) {
        let mut deliveries = Vec::new();
        for index in self.find_unacked_range(lane) {
            let (message_number, part) = &mut self.sent_parts[index];
            if part.lane_set.contains(lane) {
                let (chunk, old_count) = (rounds.get_chunk(part), deliveries.len());
                let own = rounds.iter_deliveries(part).filter(|(other, ..)| *other == lane);
                deliveries.extend(own.map(|(_, tag, message)| {
                    (*message_number, chunks.build_delivery(chunk, tag, message))
                }));
                part.delivery_count -= (deliveries.len() - old_count) as u32;
                self.finished_count += usize::from(remove_lane(part, lane, rounds, chunks));
            }
        }
        if !deliveries.is_empty() {
            self.lanes[lane].get_queue_mut().insert_sent_deliveries(deliveries.into_iter());
            self.remove_finished_parts();
        }
    }

    /// Releases what `ack` covers.
    #[inline]
    pub fn handle_ack(
        &mut self,
        lane: usize,
        ack: &LaneAck,
        rounds: &mut RoundSet,
        chunks: &mut ChunkSet,
    ) {
        let range = self.find_unacked_range(lane);
        self.lanes[lane].handle_ack(ack, chunks);
        let acked_message = self.lanes[lane].get_acked_message();
        let parts = self.sent_parts.range_mut(range);
        for (_, part) in parts.take_while(|(number, _)| *number <= acked_message) {
            if part.lane_set.contains(lane) {
                self.finished_count += usize::from(remove_lane(part, lane, rounds, chunks));
            }
        }
        self.remove_finished_parts();
    }

    #[inline]
    fn remove_finished_parts(&mut self) {
        while self.sent_parts.front().is_some_and(|(_, part)| part.lane_set.is_empty()) {
            self.sent_parts.pop_front();
            self.finished_count -= 1;
        }
        // One stalled lane must not keep the entries of the others.
        if 2 * self.finished_count > self.sent_parts.len() {
            self.sent_parts.retain(|(_, part)| !part.lane_set.is_empty());
            self.finished_count = 0;
        }
    }

    /// No sent part outside the result has the lane.
    #[inline(always)]
    fn find_unacked_range(&self, lane: usize) -> Range<usize> {
        let (lane, end) = (&self.lanes[lane], self.sent_parts.len());
        let is_acked = |(number, _): &(u64, Part)| *number <= lane.get_acked_message();
        match self.sent_parts.front().is_some_and(is_acked) {
            _ if !lane.is_waiting() => end..end,
            true => self.sent_parts.partition_point(is_acked)..end,
            false => 0..end,
        }
    }
}

/// Returns whether that was the part's last lane, and then releases its deliveries.
#[inline(always)]
fn remove_lane(part: &mut Part, lane: usize, rounds: &mut RoundSet, chunks: &mut ChunkSet) -> bool {
    part.lane_set.remove(lane);
    if planted_bug!(FirstAckReleasesPart) {
        part.lane_set = LaneSet::default();
    }
    if part.lane_set.is_empty() {
        chunks.release(rounds.get_chunk(part), part.delivery_count as usize);
        rounds.release_part(part);
    }
    part.lane_set.is_empty()
}
