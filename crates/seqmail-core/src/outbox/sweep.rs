//! Writes data messages. A *sweep* visits each ready peer once: first its parts, then its lanes' queues.

use std::mem;

use super::Outbox;
use super::data_message::{DataMessageWriter, MAX_SECTION_DELIVERY_COUNT};
use super::lane_set::{LaneKey, LaneSet, MAX_LANE_COUNT, PeerIndex};
use super::link_route::RunInput;
use super::round::Part;
use crate::format::message::DELIVERY_OVERHEAD_BYTES;
use crate::format::peer::LaneMessage;
use crate::frame::FrameWriter;
use crate::id::NodeId;
use crate::io::MAX_FRAME_BYTES;
use crate::time::Instant;

/// A data message takes parts until it has this multiple of `Limits::part_bytes`, and none is larger.
pub(super) const MAX_PART_FACTOR: usize = 3;
/// A data message takes no further queue's section from this length, so that the largest still fits a frame.
const MAX_DATA_BYTES: usize = MAX_FRAME_BYTES / 8;
const MAX_PREFETCHED_PARTS: usize = 16;

/// The next data message for `peer`. The outbox counts it as sent.
pub(crate) struct OutgoingData<'a> {
    pub peer: NodeId,
    pub table_version: u64,
    /// Each must be sent before the data.
    pub lane_openings: Vec<LaneMessage>,
    pub acks: Option<LaneMessage>,
    writer: &'a mut DataMessageWriter,
}

#[derive(Default)]
pub(super) struct Sweep {
    /// The peers that remain, in reverse.
    peers: Vec<PeerIndex>,
    /// The last of them has had its parts written.
    has_written_parts: bool,
    started_at: Instant,
    lane_openings: Vec<LaneMessage>,
    /// The next sweep expands these lanes of every peer, although they have room.
    pub forced_lanes: LaneSet,
}

impl OutgoingData<'_> {
    pub fn write_body(self, frame: &mut FrameWriter) {
        self.writer.write_body(frame);
    }
}

impl Outbox {
    /// Whether a sweep would send anything. `get_backlog` returns the bytes that wait for a peer's link.
    pub fn can_transmit(&self, get_backlog: impl Fn(NodeId) -> usize) -> bool {
        self.ready_peers.iter().any(|&index| {
            self.peers[index as usize].has_work() && self.has_link_room(index, &get_backlog)
        })
    }

    /// Starts a sweep of the peers whose links have room, which `poll_data` must finish.
    pub fn start_sweep(&mut self, now: Instant, get_backlog: impl Fn(NodeId) -> usize) {
        self.sweep.started_at = now;
        for &index in self.ready_peers.iter().rev() {
            if self.has_link_room(index, &get_backlog) {
                self.sweep.peers.push(index);
            }
        }
    }

    /// Returns the sweep's next message. Those of one peer are adjacent.
    pub fn poll_data(&mut self) -> Option<OutgoingData<'_>> {
        while let Some(&index) = self.sweep.peers.last() {
            self.writer.start_message(self.peers[index as usize].message_number + 1);
            if mem::take(&mut self.sweep.has_written_parts) {
                self.sweep.peers.pop();
                self.write_queues(index);
            } else {
                self.sweep.has_written_parts = true;
                self.prefetch_next_peers();
                self.write_parts(index);
            }
            let peer = &mut self.peers[index as usize];
            let lane_set = self.writer.finish_sections(&mut peer.lanes);
            if !lane_set.is_empty() {
                peer.message_number += 1;
                let peer = peer.node.expect("the peer has a link");
                lane_set.iter().for_each(|lane| self.update_grown_lane(LaneKey::new(index, lane)));
                let (table_version, lane_openings) =
                    (self.table_version, mem::take(&mut self.sweep.lane_openings));
                let acks = self.pending_acks.take_acks(self.sweep.started_at, peer);
                let writer = &mut self.writer;
                return Some(OutgoingData { peer, table_version, lane_openings, acks, writer });
            }
        }
        self.sweep.forced_lanes = LaneSet::default();
        self.ready_peers.retain(|index| {
            let peer = &mut self.peers[*index as usize];
            peer.is_ready = peer.has_work();
            peer.is_ready
        });
        None
    }

    fn has_link_room(&self, index: PeerIndex, get_backlog: impl Fn(NodeId) -> usize) -> bool {
        let node = self.peers[index as usize].node;
        node.is_some_and(|node| get_backlog(node) < 2 * self.limits.part_bytes)
    }

    /// Loads the next two peers, each following the pointers that the previous call has loaded.
    #[inline]
    fn prefetch_next_peers(&self) {
        for (distance, index) in self.sweep.peers.iter().rev().enumerate().skip(1).take(2) {
            let peer = &self.peers[*index as usize];
            for part in peer.iter_unsent_parts().take(MAX_PREFETCHED_PARTS) {
                self.rounds.prefetch_part(part, distance == 1);
            }
            if distance == 1 {
                peer.prefetch_lanes();
            }
        }
    }

    /// Writes the peer's unsent parts. A lane that cannot take its share of one gets that share, and
    /// those of the later parts, in its queue.
    fn write_parts(&mut self, index: PeerIndex) {
        let mut blocked_set = self.sweep.forced_lanes;
        for (lane_index, lane) in self.peers[index as usize].iter_lanes() {
            if !lane.can_take_part() || self.holds.has_holds(lane.shard) {
                blocked_set.insert(lane_index);
            }
        }
        while self.writer.get_length() < MAX_PART_FACTOR * self.limits.part_bytes
            && let Some(mut part) = self.peers[index as usize].pop_unsent_part()
        {
            if planted_bug!(PartOvertakesQueue) {
                blocked_set = LaneSet::default();
            }
            blocked_set |= self.find_full_lanes(index, &part, part.lane_set & !blocked_set);
            if !(part.lane_set & blocked_set).is_empty() {
                self.expand_part(index, &mut part, blocked_set);
            }
            if !part.lane_set.is_empty() {
                self.write_part(index, &part);
                self.peers[index as usize].push_sent_part(part);
            }
        }
    }

    /// Returns those of `lane_set` whose windows may lack room for their shares of `part`.
    #[inline(always)]
    fn find_full_lanes(&self, index: PeerIndex, part: &Part, lane_set: LaneSet) -> LaneSet {
        let (lanes, min_window_bytes) =
            (&self.peers[index as usize].lanes, self.limits.get_min_window_bytes());
        let is_full = |lane: usize, delivery_count: usize, message_bytes: usize| {
            let cost = delivery_count * DELIVERY_OVERHEAD_BYTES + message_bytes;
            self.writer.get_cost(lane) + cost > lanes[lane].get_room_bytes(min_window_bytes)
                || delivery_count > MAX_SECTION_DELIVERY_COUNT
        };
        let lane_set = lane_set.filter(|lane| {
            is_full(lane, part.delivery_count as usize, part.message_bytes as usize)
        });
        if lane_set.is_empty() {
            return lane_set;
        }
        let offsets = self.chunks.get_message_offsets(self.rounds.get_chunk(part));
        let mut shares = [(0, 0, u32::MAX); MAX_LANE_COUNT];
        self.rounds.iter_deliveries(part).for_each(|(lane, _, message)| {
            let (delivery_count, message_bytes, last_message) = &mut shares[lane];
            *delivery_count += 1;
            let length = offsets[message as usize + 1] - offsets[message as usize];
            *message_bytes +=
                length as usize * usize::from(mem::replace(last_message, message) != message);
        });
        lane_set.filter(|lane| is_full(lane, shares[lane].0, shares[lane].1))
    }

    #[inline(always)]
    fn write_part(&mut self, index: PeerIndex, part: &Part) {
        let (lanes, lane_set) = (&mut self.peers[index as usize].lanes, part.lane_set);
        let window_bytes = self.limits.get_min_window_bytes();
        for lane in lane_set.iter() {
            if let Some(open) = lanes[lane].open_if_closed(&mut self.last_lane_id, window_bytes) {
                self.sweep.lane_openings.push(open);
            }
        }
        let (round, route) = self.rounds.get_round_mut(part);
        let mut writer = self.writer.start_part(round.chunk, lane_set, &self.chunks);
        if let Some(link) = part.link {
            let (source, pairs) = (route.source, &route.pairs[..]);
            let (now, max_idle_time) = (self.sweep.started_at, self.route_period);
            let input = RunInput { source, pairs, round, lanes, lane_set, now, max_idle_time };
            route.links[link as usize].write_runs(input, &mut writer);
        }
        for delivery in &round.listed[part.listed.start as usize..part.listed.end as usize] {
            if lane_set.contains(delivery.lane.get_lane()) {
                writer.write_listed_delivery(*delivery);
            }
        }
    }

    fn write_queues(&mut self, index: PeerIndex) {
        let peer = &mut self.peers[index as usize];
        for lane_index in peer.ready_set.iter() {
            if self.writer.get_length() >= MAX_DATA_BYTES {
                break;
            }
            peer.ready_set.remove(lane_index);
            let lane = &mut peer.lanes[lane_index];
            if lane.can_send() {
                let window_bytes = self.limits.get_min_window_bytes();
                let opening = lane.open_if_closed(&mut self.last_lane_id, window_bytes);
                self.sweep.lane_openings.extend(opening);
                let (position, max_bytes) =
                    ((lane_index, peer.message_number + 1), self.limits.part_bytes);
                lane.write_section(position, &mut self.writer, max_bytes, &mut self.chunks);
            }
        }
    }
}
