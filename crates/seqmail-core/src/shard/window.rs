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
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct RecentBytes(usize);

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

    pub(super) fn get_window_bytes(self, lane: RecentBytes, shard: RecentBytes) -> usize {
        let share_bytes =
            (self.pool_bytes as f64 * lane.0 as f64 / shard.0.max(lane.0).max(1) as f64) as usize;
        (self.base_bytes + share_bytes.min(4 * lane.0)).min(self.max_bytes)
    }
}

impl RecentBytes {
    pub fn add(&mut self, byte_count: usize) {
        self.0 += byte_count;
    }

    /// Call once for each tick of the node.
    pub fn decay(&mut self) {
        self.0 -= self.0.div_ceil(10);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busy_lane_gets_the_pool_and_the_total_stays_within_the_limit() {
        let (limits, member_count, primary_count) = (Limits::default(), 40, 8);
        let budget = WindowBudget::new(&limits, member_count, primary_count);
        let (busy, idle) = (RecentBytes(10 << 20), RecentBytes(0));
        let (busy_bytes, idle_bytes) =
            (budget.get_window_bytes(busy, busy), budget.get_window_bytes(idle, busy));
        assert!(busy_bytes > 30 * idle_bytes);
        assert!(
            primary_count * (busy_bytes + (member_count - 1) * idle_bytes)
                <= limits.receive_window_bytes
        );
    }
}
