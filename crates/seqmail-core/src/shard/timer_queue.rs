//! A priority queue of due times that costs nothing to order when they arrive in order.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use crate::id::Slot;
use crate::time::WallTime;

/// Periodic timers are set in the order in which they fire, so most never enter the heap.
#[derive(Default)]
pub(super) struct TimerQueue {
    ordered: VecDeque<(WallTime, Slot)>,
    others: BinaryHeap<Reverse<(WallTime, Slot)>>,
}

impl TimerQueue {
    #[inline]
    pub fn push(&mut self, due: WallTime, slot: Slot) {
        if self.ordered.back().is_none_or(|(last_due, _)| *last_due <= due) {
            self.ordered.push_back((due, slot));
        } else {
            self.others.push(Reverse((due, slot)));
        }
    }

    pub fn get_length(&self) -> usize {
        self.ordered.len() + self.others.len()
    }

    pub fn get_next_due(&self) -> Option<WallTime> {
        let others = self.others.peek().map(|Reverse(entry)| entry);
        self.ordered.front().into_iter().chain(others).map(|(due, _)| *due).min()
    }

    /// Removes any entry that is due at `now`.
    #[inline]
    pub fn pop_due(&mut self, now: WallTime) -> Option<(WallTime, Slot)> {
        if self.ordered.front().is_some_and(|(due, _)| *due <= now) {
            return self.ordered.pop_front();
        }
        self.others.peek().filter(|Reverse((due, _))| *due <= now)?;
        self.others.pop().map(|Reverse(entry)| entry)
    }

    /// Returns a slot that `pop_due` is likely to return after `distance` others.
    #[inline]
    pub fn peek_slot(&self, distance: usize) -> Option<Slot> {
        self.ordered.get(distance).map(|(_, slot)| *slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_exactly_the_due_entries_whatever_their_order() {
        let mut queue = TimerQueue::default();
        for (slot, due) in Slot::enumerate([20, 30, 10, 90, 30, 40]) {
            queue.push(due, slot);
        }
        assert_eq!(queue.get_next_due(), Some(10));
        let mut due_entries: Vec<_> = std::iter::from_fn(|| queue.pop_due(30)).collect();
        due_entries.sort_unstable();
        assert_eq!(
            due_entries,
            [(10, 2), (20, 0), (30, 1), (30, 4)].map(|(due, slot)| (due, Slot(slot)))
        );
        assert_eq!(queue.get_next_due(), Some(40));
    }
}
