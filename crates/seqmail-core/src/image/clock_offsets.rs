//! Keeps the delays of relative timers when a shard moves between machines whose clocks differ.
//!
//! A primary records the clock offset of each of its replicas in the shard. Its successor therefore
//! knows its own offset without the old primary, also after a restart.

use serde::{Deserialize, Serialize};

use super::ShardLog;
use crate::id::{NodeId, Slot};
use crate::time::WallTime;
use crate::turn::Timer;

/// A smaller error is not corrected, so a cluster with synchronized clocks records nothing.
pub(crate) const TOLERANCE_MICROS: i64 = 50_000;

/// Offsets are in microseconds, by which a clock is ahead of that of the shard's first primary.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClockOffsets {
    /// The offset of the clock by which the relative timers are due.
    timer_offset: i64,
    /// A replica that is not listed has the offset 0.
    replicas: Vec<(NodeId, i64)>,
}

/// Another node's clock is ahead of the local one by `min..=max` microseconds.
#[derive(Clone, Copy)]
pub(crate) struct ClockSample {
    pub min: i64,
    pub max: i64,
}

impl ClockOffsets {
    fn get_offset(&self, node_id: NodeId) -> i64 {
        self.replicas.iter().find(|(other, _)| *other == node_id).map_or(0, |(_, offset)| *offset)
    }

    /// Returns the range of the local clock's offset by the sample under which timers are latest.
    fn bound_own_offset(
        &self,
        samples: impl Iterator<Item = (NodeId, ClockSample)>,
    ) -> Option<[i64; 2]> {
        let bounds = samples.map(|(peer, sample)| {
            [sample.max, sample.min].map(|lead| self.get_offset(peer).saturating_sub(lead))
        });
        bounds.max()
    }
}

impl ShardLog {
    /// Moves the relative timers after the clock of the primary `node_id` has jumped.
    pub fn follow_clock_step(&mut self, node_id: NodeId, now: WallTime, step_micros: i64) {
        self.set_clock_offset(
            node_id,
            self.image.clock_offsets.timer_offset.saturating_add(step_micros),
        );
        self.adopt_timers(node_id, now);
    }

    /// Corrects the offset of the new primary `node_id` if its sample of any other replica shows that
    /// its clock has jumped ahead since. If that replica's has jumped back instead, timers are only late.
    pub fn check_own_clock(
        &mut self,
        node_id: NodeId,
        samples: impl Iterator<Item = (NodeId, ClockSample)>,
    ) {
        let clocks = &self.image.clock_offsets;
        if let Some([min_offset, max_offset]) = clocks.bound_own_offset(samples)
            && min_offset > clocks.get_offset(node_id).saturating_add(2 * TOLERANCE_MICROS)
        {
            self.set_clock_offset(node_id, max_offset);
        }
    }

    /// Like `check_own_clock` in both directions, for a primary that its predecessor may not have measured.
    pub fn measure_own_offset(
        &mut self,
        node_id: NodeId,
        samples: impl Iterator<Item = (NodeId, ClockSample)>,
    ) {
        let clocks = &self.image.clock_offsets;
        let recorded = clocks.get_offset(node_id);
        if let Some([min_offset, max_offset]) = clocks.bound_own_offset(samples)
            && (min_offset > recorded.saturating_add(TOLERANCE_MICROS)
                || max_offset < recorded.saturating_sub(TOLERANCE_MICROS))
        {
            self.set_clock_offset(node_id, max_offset);
        }
    }

    pub fn get_clock_offset(&self, node_id: NodeId) -> i64 {
        self.image.clock_offsets.get_offset(node_id)
    }

    pub fn set_clock_offset(&mut self, node_id: NodeId, offset: i64) {
        let mut clocks = self.image.clock_offsets.clone();
        clocks.replicas.retain(|(other, _)| *other != node_id);
        clocks.replicas.push((node_id, offset));
        self.record_clock_offsets(clocks);
    }

    /// Converts the relative timers to the clock of the new primary `node_id`.
    pub fn adopt_timers(&mut self, node_id: NodeId, now: WallTime) {
        let clocks = &self.image.clock_offsets;
        let timer_offset = clocks.get_offset(node_id);
        let shift = timer_offset.saturating_sub(clocks.timer_offset);
        if shift != 0 {
            self.record_clock_offsets(ClockOffsets { timer_offset, ..clocks.clone() });
        }
        let convert_timer = |timer: Timer| {
            // The bound also covers an offset that nobody has measured, as after a checkpoint.
            let max_due = now.saturating_add(timer.delay?);
            let due = timer.due.saturating_add_signed(shift);
            let due =
                if due > max_due.saturating_add_signed(TOLERANCE_MICROS) { max_due } else { due };
            (due != timer.due).then_some((timer.id, Some(Timer { due, ..timer })))
        };
        for slot in Slot::iter_range(0..self.image.actors.len()) {
            let timers = self.image.actors[slot].timers.list_timers();
            let changes: Vec<_> = timers.into_iter().filter_map(convert_timer).collect();
            if !changes.is_empty() {
                self.record_timers(slot, changes.into_iter());
            }
        }
    }

    /// Records the offsets of `replicas` that their samples contradict.
    pub fn update_clock_offsets(
        &mut self,
        replicas: impl Iterator<Item = (NodeId, Option<ClockSample>)>,
    ) {
        let clocks = &self.image.clock_offsets;
        let find_offset = |(node_id, sample): (NodeId, Option<ClockSample>)| {
            let recorded = clocks.get_offset(node_id);
            let difference = recorded.saturating_sub(clocks.timer_offset);
            let is_contradicted = |sample: &ClockSample| {
                difference.saturating_add(TOLERANCE_MICROS) < sample.min
                    || difference.saturating_sub(TOLERANCE_MICROS) > sample.max
            };
            // The upper bound makes a timer late by up to the sample's round trip, and never early.
            let measured = sample.filter(is_contradicted).map(|sample| sample.max);
            let offset = measured.map_or(recorded, |max| clocks.timer_offset.saturating_add(max));
            (offset != 0).then_some((node_id, offset))
        };
        let mut replicas: Vec<_> = replicas.filter_map(find_offset).collect();
        replicas.sort_unstable();
        replicas.dedup();
        if replicas != clocks.replicas {
            self.record_clock_offsets(ClockOffsets { timer_offset: clocks.timer_offset, replicas });
        }
    }
}
