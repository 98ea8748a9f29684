//! The receiving end of the lanes: received sections, and acknowledgement of what has committed.
//!
//! Mailboxes refer into received sections and do not copy. A section is acknowledged once each of
//! its deliveries, duplicate or not, is covered by a committed receipt or a committed parked copy.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use rustc_hash::FxHashMap;
use slab::Slab;

use super::ShardHost;
use super::inbound_lane::{InboundLane, LanePressure, SectionSpan};
use super::mailbox::SectionKey;
use super::routes::InstalledRoutes;
use super::sections::{Section, Sections};
use super::window::{RecentBytes, WindowBudget};
use crate::format::data::DataSection;
use crate::format::peer::{LaneAck, LaneId};
use crate::id::{Incarnation, NodeId, ShardId};
use crate::image::{ChunkId, ShardLog};
use crate::time::Instant;

type LaneKey = u32;

#[derive(Default)]
pub(super) struct Inbox {
    pub sections: Sections,
    lanes: Slab<InboundLane>,
    /// Keys of `lanes`.
    lane_keys: FxHashMap<NodeId, LaneKey>,
    /// The traffic of closed lanes. A lane that reopened with the least window would be rewound for
    /// a few senders at a time, and each rewind costs its sender a read of the whole queue.
    closed_lanes: BTreeMap<NodeId, RecentBytes>,
    opening_count: u64,
    /// The highest id that each process has opened. Its ids only increase.
    last_lane_ids: FxHashMap<(NodeId, Incarnation), LaneId>,
    /// The lanes that may owe an ack.
    ack_due: VecDeque<LaneKey>,
    pressure: LanePressure<usize>,
    /// A lane's sender has had to stop since `take_blocked_flag`.
    has_blocked_sender: bool,
    window_budget: WindowBudget,
    recent_bytes: RecentBytes,
    /// Counts the node's ticks.
    tick: u64,
    /// No section of a lane is older.
    min_received_at: Instant,
    /// When a lane last had a new section.
    pub last_received_at: Instant,
}

#[derive(Clone, Copy)]
pub(super) enum Origin {
    Lane(LaneSection),
    Parked(ChunkId),
}

#[derive(Clone, Copy)]
pub(super) struct LaneSection {
    pub peer: NodeId,
    lane: LaneKey,
    opening: u64,
    span: SectionSpan,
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
        self.pressure.congested > 0
    }

    #[inline(always)]
    pub fn release_section(&mut self, key: SectionKey) {
        self.sections.release(key);
    }

    pub fn take_blocked_flag(&mut self) -> bool {
        mem::take(&mut self.has_blocked_sender)
    }

    pub fn get_unacked_bytes(&self) -> usize {
        self.lanes.iter().map(|(_, lane)| lane.get_unacked_bytes() as usize).sum()
    }

    pub fn has_extension(&self) -> bool {
        self.lanes.iter().any(|(_, lane)| lane.extension_bytes > 0)
    }

    /// Extends the congested lanes' windows. If all extensions would then exceed `max_bytes`, the lanes
    /// share those by their present needs. Calls `send` for each lane that has a new extension.
    pub fn extend_windows(&mut self, max_bytes: usize, mut send: impl FnMut(NodeId, LaneId, u64)) {
        let get_grown_bytes = |lane: &InboundLane| match lane.is_congested() {
            true => lane.get_needed_extension().max(lane.extension_bytes),
            false => lane.extension_bytes,
        };
        let lanes = || self.lanes.iter().map(|(_, lane)| lane);
        let has_room = lanes().map(get_grown_bytes).sum::<u64>() <= max_bytes as u64;
        let needed_bytes: u64 = lanes().map(InboundLane::get_needed_extension).sum();
        for (_, lane) in &mut self.lanes {
            let share = || lane.get_needed_extension() as f64 / needed_bytes.max(1) as f64;
            let extension_bytes =
                if has_room { get_grown_bytes(lane) } else { (share() * max_bytes as f64) as u64 };
            if lane.extension_bytes != extension_bytes {
                lane.set_extension(extension_bytes);
                lane.update_pressure(&mut self.pressure);
                send(lane.peer, lane.id, extension_bytes);
            }
        }
    }

    /// Whether a section of a lane has waited for `min_age`. It reads them only if one may have, and
    /// only up to the first that has.
    pub fn has_overdue_section(&mut self, now: Instant, min_age: Duration) -> bool {
        if now - self.min_received_at < min_age {
            return false;
        }
        let mut min_received_at = now;
        for section in self.sections.iter().filter(|it| matches!(it.origin, Origin::Lane(_))) {
            if now - section.received_at >= min_age {
                return true;
            }
            min_received_at = min_received_at.min(section.received_at);
        }
        self.min_received_at = min_received_at;
        false
    }

    /// Adds a section to its lane from `peer`, if that is open.
    #[inline]
    pub fn extend_lane(&mut self, peer: NodeId, section: &DataSection) -> Option<LaneSection> {
        let key = self.find_open_lane(peer, section.header.lane_id)?;
        let (lane, cost) = (&mut self.lanes[key as usize], section.header.cost);
        let span = lane.add_section(section.message_number, cost, self.tick);
        self.recent_bytes.add(self.tick, cost as usize);
        self.has_blocked_sender |= lane.is_window_full();
        if lane.update_pressure(&mut self.pressure) && lane.schedule_ack() {
            self.ack_due.push_back(key);
        }
        Some(LaneSection { peer, lane: key, opening: lane.opening, span })
    }

    /// Whether the lane that carried `section` has not been closed since.
    #[inline]
    pub fn is_awaiting_ack(&self, section: LaneSection) -> bool {
        self.lanes.get(section.lane as usize).is_some_and(|lane| lane.opening == section.opening)
    }

    /// Returns the routes of the lane that carried `section`, unless it has been closed since.
    #[inline]
    pub fn get_routes(&mut self, section: LaneSection) -> Option<&mut InstalledRoutes> {
        self.get_lane(section).map(|lane| &mut lane.routes)
    }

    pub fn remove_unused_routes(&mut self) {
        self.lanes.iter_mut().for_each(|(_, lane)| lane.routes.remove_unused());
    }

    #[inline]
    pub fn prefetch_lane(&self, section: LaneSection) {
        self.lanes.get(section.lane as usize).into_iter().for_each(InboundLane::prefetch_counters);
    }

    #[inline]
    pub fn mark_committed(&mut self, section: LaneSection) {
        if let Some(lane) = self.get_lane(section) {
            lane.mark_committed(section.span);
            if lane.schedule_ack() {
                self.ack_due.push_back(section.lane);
            }
        }
    }

    /// Returns a peer, its ack, and whether that must not wait for another frame. `has_sent_since`
    /// tells whether a frame has gone to a peer with the acks that were returned up to a time.
    #[inline]
    pub fn poll_ack(
        &mut self,
        now: Instant,
        shard: ShardId,
        has_sent_since: impl Fn(NodeId, Instant) -> bool,
    ) -> Option<(NodeId, LaneAck, bool)> {
        while let Some(key) = self.ack_due.pop_front() {
            let Some(lane) = self.lanes.get_mut(key as usize) else { continue };
            let window_bytes = self.window_budget.get_window_bytes(
                lane.recent_bytes.get_bytes(self.tick),
                self.recent_bytes.get_bytes(self.tick),
            );
            if let Some((ack, is_urgent)) = lane.poll_ack(now, shard, window_bytes, &has_sent_since)
            {
                lane.update_pressure(&mut self.pressure);
                return Some((lane.peer, ack, is_urgent));
            }
        }
        None
    }

    #[inline(always)]
    fn get_lane(&mut self, section: LaneSection) -> Option<&mut InboundLane> {
        self.lanes.get_mut(section.lane as usize).filter(|lane| lane.opening == section.opening)
    }

    #[inline(always)]
    fn find_open_lane(&self, peer: NodeId, id: LaneId) -> Option<LaneKey> {
        self.lane_keys.get(&peer).copied().filter(|key| self.lanes[*key as usize].id == id)
    }
}

impl ShardHost {
    pub fn set_window_budget(&mut self, window_budget: WindowBudget) {
        self.inbox.window_budget = window_budget;
    }

    #[inline]
    pub fn find_inbound_lane(&self, peer: NodeId) -> Option<&InboundLane> {
        self.inbox.lanes.get(*self.inbox.lane_keys.get(&peer)? as usize)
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
        let Inbox { lanes, lane_keys, closed_lanes, opening_count, ack_due, .. } = &mut self.inbox;
        let recent_bytes = closed_lanes.remove(&peer).unwrap_or_default();
        let lane = InboundLane::new(peer, id, *opening_count, initial_window_bytes, recent_bytes);
        let key = lanes.insert(lane) as LaneKey;
        lane_keys.insert(peer, key);
        ack_due.push_back(key);
    }

    /// Treats the lane as congested until what it has carried so far is acknowledged. Returns
    /// whether the lane is open.
    pub fn handle_ack_request(&mut self, peer: NodeId, id: LaneId, extension_bytes: u64) -> bool {
        let Some(key) = self.inbox.find_open_lane(peer, id) else { return false };
        let Inbox { lanes, pressure, has_blocked_sender, .. } = &mut self.inbox;
        lanes[key as usize].record_ack_request(extension_bytes);
        *has_blocked_sender |= lanes[key as usize].update_pressure(pressure);
        true
    }

    /// The lane's messages stay in their mailboxes, and arrive again as duplicates.
    pub(super) fn close_lane(&mut self, peer: NodeId) -> Option<LaneId> {
        let mut lane = self.inbox.lanes.remove(self.inbox.lane_keys.remove(&peer)? as usize);
        lane.remove_pressure(&mut self.inbox.pressure);
        self.inbox.closed_lanes.insert(peer, lane.recent_bytes);
        Some(lane.id)
    }

    pub fn is_congested(&self) -> bool {
        self.inbox.is_congested()
    }

    /// Whether a lane's sender has no room until this shard acknowledges something.
    pub fn has_blocked_sender(&self) -> bool {
        self.inbox.pressure.blocked > 0
    }

    /// Stores a section under the vacant key.
    pub(super) fn add_section(
        &mut self,
        section: Section,
        reference_count: u32,
        log: &mut ShardLog,
    ) {
        self.inbox.sections.insert(section, reference_count);
        self.retire_sections(log);
    }

    /// Acknowledges or removes the finished sections, once the open record commits.
    #[inline]
    pub(super) fn retire_sections(&mut self, log: &mut ShardLog) {
        while let Some(section) = self.inbox.sections.pop_finished() {
            match section.origin {
                Origin::Lane(section) if planted_bug!(AcknowledgeBeforeCommit) => {
                    self.inbox.mark_committed(section)
                }
                Origin::Lane(section) => {
                    self.acks.push_back((log.get_acknowledging_index(), section))
                }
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
