//! Divides a shard's share of the node's receive window among its inbound lanes.
//!
//! Half is divided equally, so any lane can start at once. The other half follows recent traffic,
//! because with locality one lane carries nearly everything.

use crate::config::Limits;

/// The sizes of a shard's lane windows.
#[derive(Clone, Copy, Default)]
pub(crate) struct WindowBudget {
    base_bytes: usize,
    pool_bytes: usize,
    max_bytes: usize,
}

/// Bytes received, with an exponential decay of about half a second.
#[derive(Clone, Copy, Default)]
pub(super) struct RecentBytes {
    byte_count: usize,
    /// The node's tick up to which `byte_count` has decayed. An idle lane costs nothing in a tick.
    tick: u64,
}

impl WindowBudget {
    pub fn new(limits: &Limits, member_count: usize, primary_count: usize) -> Self {
        let pool_bytes = limits.receive_window_bytes / primary_count.max(1) / 2;
        let min_bytes = limits.get_min_window_bytes();
        let base_bytes = (pool_bytes / member_count.max(1)).max(min_bytes);
        Self {
            base_bytes,
            pool_bytes,
            max_bytes: (limits.receive_window_bytes / 16).max(min_bytes),
        }
    }

    /// Takes the `RecentBytes` of the lane and of its shard.
    pub(super) fn get_window_bytes(self, lane_bytes: usize, shard_bytes: usize) -> usize {
        let share_bytes = (self.pool_bytes as f64 * lane_bytes as f64
            / shard_bytes.max(lane_bytes).max(1) as f64) as usize;
        (self.base_bytes + share_bytes.min(4 * lane_bytes)).min(self.max_bytes)
    }
}

impl RecentBytes {
    pub fn add(&mut self, tick: u64, byte_count: usize) {
        self.byte_count = self.get_bytes(tick) + byte_count;
    }

    pub fn get_bytes(&mut self, tick: u64) -> usize {
        while self.tick < tick && self.byte_count > 0 {
            self.byte_count -= self.byte_count.div_ceil(10);
            self.tick += 1;
        }
        self.tick = tick;
        self.byte_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recent_bytes_decay_by_a_tenth_in_each_tick_however_rarely_they_are_read() {
        let mut recent_bytes = RecentBytes::default();
        recent_bytes.add(5, 1000);
        assert_eq!(
            [5, 6, 8, u64::MAX].map(|tick| recent_bytes.get_bytes(tick)),
            [1000, 900, 729, 0]
        );
    }

    #[test]
    fn the_busy_lane_gets_the_pool_and_the_total_stays_within_the_limit() {
        let (limits, member_count, primary_count) = (Limits::default(), 40, 8);
        let budget = WindowBudget::new(&limits, member_count, primary_count);
        let (busy, idle) = (10 << 20, 0);
        let (busy_bytes, idle_bytes) =
            (budget.get_window_bytes(busy, busy), budget.get_window_bytes(idle, busy));
        assert!(busy_bytes > 30 * idle_bytes);
        assert!(
            primary_count * (busy_bytes + (member_count - 1) * idle_bytes)
                <= limits.receive_window_bytes
        );
    }
}
