//! A token bucket.

use std::time::Duration;

use crate::time::Instant;

/// Admits an operation while the bucket is not in debt, whatever the operation's size.
pub(crate) struct RateLimit {
    units_per_second: u64,
    burst: Duration,
    /// When everything charged so far is paid for.
    paid_at: Instant,
}

impl RateLimit {
    pub fn new(units_per_second: usize, burst: Duration) -> Self {
        Self { units_per_second: units_per_second.max(1) as u64, burst, paid_at: Instant(0) }
    }

    pub fn get_ready_at(&self) -> Instant {
        Instant(self.paid_at.0.saturating_sub(self.burst.as_micros() as u64))
    }

    pub fn charge(&mut self, now: Instant, units: usize) {
        let cost = Duration::from_micros(units as u64 * 1_000_000 / self.units_per_second);
        self.paid_at = self.paid_at.max(now) + cost;
    }

    /// Forgives what would not be paid for within `max_debt`.
    pub fn limit_debt(&mut self, now: Instant, max_debt: Duration) {
        self.paid_at = self.paid_at.min(now + max_debt);
    }
}
