//! The receiver's end of one opening of a lane. Its counters are sums of its sections' costs.

use std::collections::BTreeMap;
use std::mem;

use super::routes::InstalledRoutes;
use super::window::RecentBytes;
use crate::format::peer::{LaneAck, LaneId};
use crate::id::{NodeId, ShardId};
use crate::prefetch::prefetch_range;
use crate::time::Instant;

/// The fields before `routes` are those that an ack reads.
#[repr(C)]
pub(crate) struct InboundLane {
    pub peer: NodeId,
    pub id: LaneId,
    /// Unique in its inbox. `id` is not: a sender that restarts counts from 1 again.
    pub opening: u64,
    pub(super) recent_bytes: RecentBytes,
    received_bytes: u64,
    /// Every section up to here is committed, and the last has `committed_message`.
    committed_bytes: u64,
    committed_message: u64,
    acked_bytes: u64,
    /// The sender knows at least of these. Later acks may be waiting for a frame.
    flushed_bytes: u64,
    /// The sender has no room until these are acknowledged.
    requested_bytes: u64,
    /// The window that the sender was last given.
    window_bytes: u64,
    /// What `vote_windows.rs` has added to it.
    pub(super) extension_bytes: u64,
    acked_at: Instant,
    pressure: LanePressure,
    is_ack_due: bool,
    /// The sections that have committed before an earlier one, by their starts.
    early_sections: BTreeMap<u64, SectionSpan>,
    pub routes: InstalledRoutes,
}

/// The state of one lane, or the number of lanes in each.
#[derive(Clone, Copy, Default)]
pub(super) struct LanePressure<T = bool> {
    /// It has used half of its window, or is blocked.
    pub congested: T,
    /// Its sender has no room.
    pub blocked: T,
}

/// A section's share of its lane's bytes.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub(super) struct SectionSpan {
    start: u64,
    message_number: u64,
    cost: u32,
}

impl InboundLane {
    /// Its first ack is due, since that may widen its window.
    pub(super) fn new(
        peer: NodeId,
        id: LaneId,
        opening: u64,
        window_bytes: usize,
        recent_bytes: RecentBytes,
    ) -> Self {
        Self {
            peer,
            id,
            opening,
            recent_bytes,
            received_bytes: 0,
            committed_bytes: 0,
            committed_message: 0,
            acked_bytes: 0,
            flushed_bytes: 0,
            requested_bytes: 0,
            window_bytes: window_bytes as u64,
            extension_bytes: 0,
            acked_at: Instant(0),
            pressure: LanePressure::default(),
            is_ack_due: true,
            early_sections: BTreeMap::new(),
            routes: InstalledRoutes::default(),
        }
    }

    #[inline(always)]
    pub fn prefetch_counters(&self) {
        prefetch_range(std::ptr::from_ref(self).cast(), mem::offset_of!(Self, routes));
    }

    #[inline(always)]
    pub fn prefetch_targets(&self) {
        self.routes.prefetch_targets();
    }

    #[inline(always)]
    pub(super) fn add_section(&mut self, message_number: u64, cost: u32, tick: u64) -> SectionSpan {
        // Sections must have distinct starts, whatever the sender says.
        let span = SectionSpan { start: self.received_bytes, message_number, cost: cost.max(1) };
        self.received_bytes += u64::from(span.cost);
        self.recent_bytes.add(tick, cost as usize);
        span
    }

    #[inline(always)]
    pub fn is_window_full(&self) -> bool {
        self.get_unacked_bytes() >= self.window_bytes + self.extension_bytes
    }

    #[inline(always)]
    pub(super) fn get_unacked_bytes(&self) -> u64 {
        self.received_bytes - self.acked_bytes
    }

    /// Returns the extension with which the lane uses less than half of its window.
    pub(super) fn get_needed_extension(&self) -> u64 {
        (3 * self.get_unacked_bytes()).saturating_sub(self.window_bytes)
    }

    pub(super) fn is_congested(&self) -> bool {
        self.pressure.congested
    }

    /// The sender may have room with it, and otherwise repeats its request.
    pub(super) fn set_extension(&mut self, extension_bytes: u64) {
        (self.extension_bytes, self.requested_bytes) = (extension_bytes, 0);
    }

    /// `extension_bytes` is the extension that the sender has had.
    pub fn record_ack_request(&mut self, extension_bytes: u64) {
        if extension_bytes == self.extension_bytes {
            self.requested_bytes = self.received_bytes;
        }
    }

    /// Returns whether the lane is congested.
    #[inline(always)]
    pub(super) fn update_pressure(&mut self, totals: &mut LanePressure<usize>) -> bool {
        let blocked = self.is_window_full() || self.acked_bytes < self.requested_bytes;
        let congested =
            blocked || self.get_unacked_bytes() * 2 >= self.window_bytes + self.extension_bytes;
        self.remove_pressure(totals);
        totals.congested += usize::from(congested);
        totals.blocked += usize::from(blocked);
        self.pressure = LanePressure { congested, blocked };
        congested
    }

    #[inline(always)]
    pub(super) fn remove_pressure(&mut self, totals: &mut LanePressure<usize>) {
        let LanePressure { congested, blocked } = mem::take(&mut self.pressure);
        totals.congested -= usize::from(congested);
        totals.blocked -= usize::from(blocked);
    }

    /// Returns true if no call of `poll_ack` was due.
    #[inline(always)]
    pub fn schedule_ack(&mut self) -> bool {
        !mem::replace(&mut self.is_ack_due, true)
    }

    #[inline(always)]
    pub(super) fn mark_committed(&mut self, mut span: SectionSpan) {
        let start = span.start;
        if start != self.committed_bytes && !planted_bug!(AcknowledgementSkipsSection) {
            let is_new = self.early_sections.insert(start, span).is_none();
            assert!(
                is_new && start > self.committed_bytes,
                "the section at byte {start} of node {} must commit once",
                self.peer
            );
            return;
        }
        while span.start >= self.committed_bytes {
            self.committed_bytes = span.start + u64::from(span.cost);
            self.committed_message = span.message_number;
            let next = self.early_sections.first_entry();
            let Some(next) = next.filter(|next| *next.key() == self.committed_bytes) else { break };
            span = next.remove();
        }
    }

    /// Returns an ack if it has news, and whether the sender may stall without it.
    #[inline(always)]
    pub fn poll_ack(
        &mut self,
        now: Instant,
        shard: ShardId,
        window_bytes: usize,
        has_sent_since: impl Fn(NodeId, Instant) -> bool,
    ) -> Option<(LaneAck, bool)> {
        self.is_ack_due = false;
        let (byte_count, window_bytes) = (self.committed_bytes, window_bytes as u64);
        if byte_count == self.acked_bytes && window_bytes <= self.window_bytes * 3 / 2 {
            return None;
        }
        let max_unflushed_bytes = self.window_bytes.min(window_bytes) / 4;
        let is_overdue = |flushed_bytes| byte_count - flushed_bytes >= max_unflushed_bytes;
        if is_overdue(self.flushed_bytes) && has_sent_since(self.peer, self.acked_at) {
            self.flushed_bytes = self.acked_bytes;
        }
        let is_urgent = self.pressure.congested || is_overdue(self.flushed_bytes);
        if is_urgent {
            self.flushed_bytes = byte_count;
        }
        (self.acked_bytes, self.acked_at, self.window_bytes) = (byte_count, now, window_bytes);
        let (lane_id, message_number) = (self.id, self.committed_message);
        Some((LaneAck { shard, lane_id, message_number, byte_count, window_bytes }, is_urgent))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ack_covers_only_the_sections_before_the_first_uncommitted_one() {
        let mut lane = InboundLane::new(NodeId(1), 1, 1, 1 << 20, RecentBytes::default());
        let spans = [(3, 10), (4, 20), (7, 40), (8, 80)].map(|it| lane.add_section(it.0, it.1, 0));
        let acks = [2, 0, 1, 3].map(|index| {
            lane.mark_committed(spans[index]);
            let ack = lane.poll_ack(Instant(0), ShardId(0), 1 << 20, |_, _| true);
            ack.map(|(ack, _)| (ack.message_number, ack.byte_count))
        });
        assert_eq!(acks, [None, Some((3, 10)), Some((7, 70)), Some((8, 150))]);
    }

    #[test]
    #[cfg(feature = "planted-bugs")]
    fn planted_bugs_are_caught() {
        crate::planted_bugs::PlantedBug::AcknowledgementSkipsSection
            .assert_caught_by(ack_covers_only_the_sections_before_the_first_uncommitted_one);
    }
}
