//! Decides which ready actors join a batch of turns.

use super::ActorRuntime;
use crate::config::MAX_TURN_SEND_BYTES;
use crate::id::{GroupId, Slot};
use crate::turn::Turn;

/// Once a batch has added this much to the open record, its other turns are undone and run later,
/// except save-only turns.
pub(super) const MAX_RECORDED_BYTES: usize = MAX_TURN_SEND_BYTES;
/// A batch is closed once its actors' last turns had this much output.
const MAX_EXPECTED_BYTES: usize = MAX_RECORDED_BYTES / 4;
/// Bounds the search among the ready actors of other groups.
const MAX_SKIPPED_COUNT: usize = 1024;

pub(super) struct BatchBudget {
    group: GroupId,
    length: usize,
    max_length: usize,
    expected_bytes: usize,
    skipped_slots: Vec<Slot>,
}

impl BatchBudget {
    pub fn new(first: &ActorRuntime, max_length: usize) -> Self {
        Self {
            group: first.schedule.id.group,
            length: 1,
            max_length: max_length.min(get_max_length(first)),
            expected_bytes: get_expected_bytes(first),
            skipped_slots: Vec::new(),
        }
    }

    #[inline]
    pub fn is_exhausted(&self) -> bool {
        self.length >= self.max_length
            || self.expected_bytes >= MAX_EXPECTED_BYTES
            || self.skipped_slots.len() >= MAX_SKIPPED_COUNT
    }

    /// Returns false if the actor is skipped.
    #[inline]
    pub fn try_add(&mut self, slot: Slot, runtime: &ActorRuntime) -> bool {
        let max_length = self.max_length.min(get_max_length(runtime));
        if runtime.schedule.id.group != self.group || self.length >= max_length {
            self.skipped_slots.push(slot);
            return false;
        }
        (self.length, self.max_length) = (self.length + 1, max_length);
        self.expected_bytes += get_expected_bytes(runtime);
        true
    }

    pub fn get_skipped_slots(&self) -> &[Slot] {
        &self.skipped_slots
    }
}

#[inline]
pub(super) fn record_output_bytes(runtime: &mut ActorRuntime, turn: &Turn) {
    if let Some(log2) = turn.get_output_bytes().checked_ilog2() {
        runtime.schedule.output_bit_length = log2 as u8 + 1;
    }
}

#[inline]
fn get_expected_bytes(runtime: &ActorRuntime) -> usize {
    1 << runtime.schedule.output_bit_length
}

#[inline]
fn get_max_length(runtime: &ActorRuntime) -> usize {
    runtime.failures.as_ref().map_or(usize::MAX, |failures| failures.get_max_batch_length())
}
