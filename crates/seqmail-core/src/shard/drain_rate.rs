//! Tells a burst from a lasting backlog, by how fast an actor works off its parked messages.

use std::time::Duration;

use crate::time::Instant;

/// Lives from an actor's first parked message until it has none.
pub(super) struct DrainRate {
    started_at: Instant,
    handled_bytes: usize,
    parked_bytes: usize,
}

impl DrainRate {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, handled_bytes: 0, parked_bytes: 0 }
    }

    /// Call after each change of the actor's parked bytes.
    pub fn set_parked_bytes(&mut self, parked_bytes: usize) {
        self.handled_bytes += self.parked_bytes.saturating_sub(parked_bytes);
        self.parked_bytes = parked_bytes;
    }

    /// Whether the actor handles what is parked within `duration`, at its rate so far. That is
    /// assumed at the start.
    pub fn can_drain_within(&self, now: Instant, duration: Duration) -> bool {
        self.parked_bytes as u128 * (now - self.started_at).as_micros()
            <= self.handled_bytes as u128 * duration.as_micros()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_drains_in_time_only_while_the_rate_so_far_suffices() {
        let (mut rate, second) = (DrainRate::new(Instant(0)), Duration::from_secs(1));
        rate.set_parked_bytes(1000);
        assert!(rate.can_drain_within(Instant(0), second));
        assert!(!rate.can_drain_within(Instant(50_000), second));
        rate.set_parked_bytes(900);
        rate.set_parked_bytes(2000);
        assert!(rate.can_drain_within(Instant(50_000), second));
        assert!(!rate.can_drain_within(Instant(51_000), second));
    }
}
