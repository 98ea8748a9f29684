//! The receiving end of the lanes: received sections, and acknowledgement of what has committed.
//!
//! Mailboxes refer into received sections and do not copy. A section is acknowledged once each of
//! its deliveries, duplicate or not, is covered by a committed receipt or a committed parked copy.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use slab::Slab;

use super::ShardHost;
use super::mailbox::SectionKey;
use super::window::{RecentBytes, WindowBudget};
use crate::format::peer::{LaneId, LaneMessage};
use crate::id::{Incarnation, NodeId, ShardId};
use crate::image::{ChunkId, ShardLog};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Inbox {
    pub sections: Slab<Section>,
    /// Sections whose last reference has just gone.
    finished: Vec<SectionKey>,
    lanes: FxHashMap<NodeId, InboundLane>,
    /// The traffic of closed lanes. A lane that reopened with the least window would be rewound for
    /// a few senders at a time, and each rewind costs its sender a read of the whole queue.
    closed_lanes: BTreeMap<NodeId, RecentBytes>,
    opening_count: u64,
    /// The highest id that each process has opened. Its ids only increase.
    last_lane_ids: FxHashMap<(NodeId, Incarnation), LaneId>,
    /// Peers whose lane `is_ack_due`.
    ack_due: VecDeque<NodeId>,
    /// The number of lanes that have used half of their window, or whose sender has no room.
    congested_count: usize,
    /// A lane's sender has had to stop since `take_blocked_flag`.
    has_blocked_sender: bool,
    window_budget: WindowBudget,
    recent_bytes: RecentBytes,
    /// Counts the node's ticks.
    tick: u64,
    /// No section of a lane is older.
    min_received_at: Instant,
}

pub(super) struct Section {
    pub bytes: Bytes,
    /// Envelopes and duplicate holds that refer to the section.
    pub reference_count: u32,
    pub origin: Origin,
    pub received_at: Instant,
}

#[derive(Clone, Copy)]
pub(super) enum Origin {
    Lane(LaneSection),
    Parked(ChunkId),
}

#[derive(Clone, Copy)]
pub(super) struct LaneSection {
    pub peer: NodeId,
    opening: u64,
    number: u64,
}

pub(super) struct OutgoingAck {
    pub peer: NodeId,
    pub message: LaneMessage,
    /// The sender is about to stall, so the ack must not wait for another frame.
    pub is_urgent: bool,
}

struct InboundLane {
    id: LaneId,
    /// Unique in this inbox. `id` is not: a sender that restarts counts from 1 again.
    opening: u64,
    received_count: u64,
    acked_count: u64,
    /// The sender has no room until this many sections are acknowledged.
    requested_count: u64,
    /// The cost of each unacknowledged section, and whether it is committed.
    unacked: VecDeque<(usize, bool)>,
    unacked_bytes: usize,
    /// The window that the sender was last given.
    window_bytes: usize,
    /// Acknowledged bytes that the sender may not know of, since acks wait for another frame.
    unflushed_bytes: usize,
    acked_at: Instant,
    recent_bytes: RecentBytes,
    is_congested: bool,
    is_ack_due: bool,
}

impl Inbox {
    /// Returns whether `id` is the newest of that process.
    fn record_lane_id(&mut self, peer: NodeId, incarnation: Incarnation, id: LaneId) -> bool {
        let last_id = self.last_lane_ids.entry((peer, incarnation)).or_default();
        mem::replace(last_id, id.max(*last_id)) < id
    }

    /// Whether a sender is about to stall, so that receipts should be recorded without delay.
    #[inline]
    pub fn is_congested(&self) -> bool {
        self.congested_count > 0
    }

    #[inline(always)]
    pub fn release_section(&mut self, key: SectionKey) {
        let section = &mut self.sections[key as usize];
        section.reference_count -= 1;
        if section.reference_count == 0 {
            self.finished.push(key);
        }
    }

    pub fn take_blocked_flag(&mut self) -> bool {
        mem::take(&mut self.has_blocked_sender)
    }

    /// Whether a section of a lane has waited for `min_age`. It reads them only if one may have.
    pub fn has_overdue_section(&mut self, now: Instant, min_age: Duration) -> bool {
        if now - self.min_received_at >= min_age {
            let sections = self.sections.iter().map(|(_, section)| section);
            let unparked = sections.filter(|section| matches!(section.origin, Origin::Lane(_)));
            let oldest = unparked.map(|section| section.received_at).min();
            self.min_received_at = oldest.unwrap_or(now);
            return oldest.is_some_and(|oldest| now - oldest >= min_age);
        }
        false
    }

    /// Adds a section of `cost` bytes to the open lane from `peer`.
    pub fn extend_lane(&mut self, peer: NodeId, cost: usize) -> LaneSection {
        let lane = self.lanes.get_mut(&peer).expect("the lane is open");
        lane.received_count += 1;
        lane.unacked.push_back((cost, false));
        lane.unacked_bytes += cost;
        self.has_blocked_sender |= lane.unacked_bytes >= lane.window_bytes;
        lane.recent_bytes.add(self.tick, cost);
        self.recent_bytes.add(self.tick, cost);
        lane.update_congestion(&mut self.congested_count);
        if lane.is_congested {
            lane.schedule_ack(peer, &mut self.ack_due);
        }
        LaneSection { peer, opening: lane.opening, number: lane.received_count - 1 }
    }

    /// Whether the lane that carried `section` has not been closed since.
    pub fn is_awaiting_ack(&self, section: LaneSection) -> bool {
        self.lanes.get(&section.peer).is_some_and(|lane| lane.opening == section.opening)
    }

    pub fn mark_committed(&mut self, section: LaneSection) {
        if let Some(lane) =
            self.lanes.get_mut(&section.peer).filter(|lane| lane.opening == section.opening)
        {
            lane.unacked[(section.number - lane.acked_count) as usize].1 = true;
            lane.schedule_ack(section.peer, &mut self.ack_due);
        }
    }

    /// `has_sent_since` tells whether a frame has gone to a peer with what was queued before a time.
    pub fn poll_ack(
        &mut self,
        now: Instant,
        shard: ShardId,
        has_sent_since: impl Fn(NodeId, Instant) -> bool,
    ) -> Option<OutgoingAck> {
        while let Some(peer) = self.ack_due.pop_front() {
            let Some(lane) = self.lanes.get_mut(&peer) else { continue };
            lane.is_ack_due = false;
            if has_sent_since(peer, mem::replace(&mut lane.acked_at, now)) {
                lane.unflushed_bytes = 0;
            }
            let previous_count = lane.acked_count;
            while let Some(&(cost, true)) = lane.unacked.front() {
                lane.unacked.pop_front();
                lane.acked_count += 1;
                lane.unacked_bytes -= cost;
                lane.unflushed_bytes += cost;
            }
            assert_eq!(
                lane.acked_count + lane.unacked.len() as u64,
                lane.received_count,
                "shard {shard} must acknowledge each section that node {peer} has sent at most once"
            );
            let window_bytes = self.window_budget.get_window_bytes(
                lane.recent_bytes.get_bytes(self.tick),
                self.recent_bytes.get_bytes(self.tick),
            );
            if lane.acked_count == previous_count
                && window_bytes <= lane.window_bytes + lane.window_bytes / 2
            {
                continue;
            }
            let is_urgent = lane.is_congested
                || lane.unflushed_bytes >= lane.window_bytes.min(window_bytes) / 4;
            lane.window_bytes = window_bytes;
            let (section_count, window_bytes) = (lane.acked_count, lane.window_bytes as u64);
            let message = LaneMessage::Ack { shard, lane_id: lane.id, section_count, window_bytes };
            if is_urgent {
                lane.unflushed_bytes = 0;
            }
            lane.update_congestion(&mut self.congested_count);
            return Some(OutgoingAck { peer, message, is_urgent });
        }
        None
    }
}

impl InboundLane {
    fn schedule_ack(&mut self, peer: NodeId, ack_due: &mut VecDeque<NodeId>) {
        if !mem::replace(&mut self.is_ack_due, true) {
            ack_due.push_back(peer);
        }
    }

    fn update_congestion(&mut self, congested_count: &mut usize) {
        let is_congested =
            self.unacked_bytes * 2 >= self.window_bytes || self.acked_count < self.requested_count;
        *congested_count += usize::from(is_congested);
        *congested_count -= usize::from(mem::replace(&mut self.is_congested, is_congested));
    }
}

impl ShardHost {
    pub fn set_window_budget(&mut self, window_budget: WindowBudget) {
        self.inbox.window_budget = window_budget;
        self.input_table.set_max_bytes(window_budget.get_shard_bytes());
    }

    /// Call once for each tick of the node.
    pub fn decay_traffic(&mut self) {
        let Inbox { tick, closed_lanes, .. } = &mut self.inbox;
        *tick += 1;
        closed_lanes.retain(|_, recent_bytes| recent_bytes.get_bytes(*tick) > 0);
    }

    /// Ignores a lane that a later one has overtaken. A delayed connection can replace a newer one,
    /// and its messages may belong to pairs that have been reclaimed since.
    pub fn open_lane(
        &mut self,
        peer: NodeId,
        incarnation: Incarnation,
        id: LaneId,
        initial_window_bytes: usize,
    ) {
        if !self.inbox.record_lane_id(peer, incarnation, id) {
            return;
        }
        self.close_lane(peer);
        self.inbox.opening_count += 1;
        let lane = InboundLane {
            id,
            opening: self.inbox.opening_count,
            received_count: 0,
            acked_count: 0,
            requested_count: 0,
            unacked: VecDeque::new(),
            unacked_bytes: 0,
            window_bytes: initial_window_bytes,
            unflushed_bytes: 0,
            acked_at: Instant(0),
            recent_bytes: self.inbox.closed_lanes.remove(&peer).unwrap_or_default(),
            is_congested: false,
            is_ack_due: true,
        };
        self.inbox.lanes.insert(peer, lane);
        self.inbox.ack_due.push_back(peer);
    }

    /// Treats the lane as congested until what it has carried so far is acknowledged. Returns
    /// whether the lane is open.
    pub fn handle_ack_request(&mut self, peer: NodeId, id: LaneId) -> bool {
        let Inbox { lanes, congested_count, has_blocked_sender, .. } = &mut self.inbox;
        let Some(lane) = lanes.get_mut(&peer).filter(|lane| lane.id == id) else { return false };
        lane.requested_count = lane.received_count;
        lane.update_congestion(congested_count);
        *has_blocked_sender |= lane.is_congested;
        true
    }

    /// The lane's messages stay in their mailboxes, and arrive again as duplicates.
    pub(super) fn close_lane(&mut self, peer: NodeId) -> Option<LaneId> {
        let lane = self.inbox.lanes.remove(&peer)?;
        self.inbox.congested_count -= usize::from(lane.is_congested);
        self.inbox.closed_lanes.insert(peer, lane.recent_bytes);
        Some(lane.id)
    }

    pub fn is_congested(&self) -> bool {
        self.inbox.is_congested()
    }

    pub fn is_lane_open(&self, peer: NodeId, lane_id: LaneId) -> bool {
        self.inbox.lanes.get(&peer).is_some_and(|lane| lane.id == lane_id)
    }

    /// Stores a section under the slab's vacant key.
    pub(super) fn add_section(&mut self, section: Section, log: &mut ShardLog) {
        let is_finished = section.reference_count == 0;
        let key = self.inbox.sections.insert(section) as SectionKey;
        if is_finished {
            self.inbox.finished.push(key);
        }
        self.retire_sections(log);
    }

    /// Acknowledges or removes the finished sections, once the open record commits.
    #[inline]
    pub(super) fn retire_sections(&mut self, log: &mut ShardLog) {
        while let Some(key) = self.inbox.finished.pop() {
            match self.inbox.sections.remove(key as usize).origin {
                Origin::Lane(section) if planted_bug!(AcknowledgeBeforeCommit) => {
                    self.inbox.mark_committed(section)
                }
                Origin::Lane(section) => self.acks.push_back((log.get_covering_index(), section)),
                Origin::Parked(id) => log.remove_chunk(id),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lane_is_overtaken_only_by_a_later_one_of_the_same_process() {
        let mut inbox = Inbox::default();
        let openings = [(1, 5), (1, 9), (1, 7), (1, 8), (2, 1), (1, 9), (2, 2)];
        let is_newest = openings
            .map(|(incarnation, id)| inbox.record_lane_id(NodeId(1), Incarnation(incarnation), id));
        assert_eq!(is_newest, [true, true, false, false, true, false, true]);
    }
}
