//! The longest of the recent delays.

use std::time::Duration;

/// The share that is forgotten in each tick: half in about 5 s.
const DECAY_DIVISOR: u32 = 144;

#[derive(Clone, Copy, Default)]
pub(super) struct RecentMax(Duration);

impl RecentMax {
    pub fn get(self) -> Duration {
        self.0
    }

    pub fn record(&mut self, delay: Duration) {
        self.0 = self.0.max(delay);
    }

    pub fn limit_to(&mut self, max_delay: Duration) {
        self.0 = self.0.min(max_delay);
    }

    /// Call once for each tick of the node.
    pub fn decay(&mut self) {
        self.0 -= self.0 / DECAY_DIVISOR;
    }
}
