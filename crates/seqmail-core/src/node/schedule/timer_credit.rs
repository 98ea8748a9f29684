//! Decides when due timers may fire, so that overload waits as due timers and not as stored messages.
//!
//! A stored message takes memory on three nodes, and one that stays for long is also copied into
//! checkpoints and standby deltas, which lowers the capacity that is already short.

use std::mem;
use std::time::Duration;

use crate::config::Limits;
use crate::rate_limit::RateLimit;
use crate::time::Instant;

/// A lane or a shard is behind once it has waited this long. An ack takes up to 200 ms without load.
const BEHIND_AGE: Duration = Duration::from_millis(300);
/// Throttled timers still send the backlog limit in this time, so those that send little fire on
/// time however many messages handlers send.
const MIN_RATE_PERIOD_SECONDS: usize = 4;
const MAX_THROTTLE_DELAY: Duration = Duration::from_secs(2);
/// Late timers wait no longer than this, so a node that never drains still fires them.
const MAX_CATCH_UP_DELAY: Duration = Duration::from_millis(200);

pub(in crate::node) struct TimerCredit {
    /// The backlog above which timers can be throttled.
    limit_bytes: usize,
    /// What timers have sent since the last flush.
    sent_bytes: usize,
    min_rate: RateLimit,
    is_behind: bool,
    /// Since when late timers have been waiting for the node to drain.
    late_since: Option<Instant>,
}

impl TimerCredit {
    pub fn new(limits: &Limits) -> Self {
        let limit_bytes = limits.lane_queue_bytes.div_ceil(2);
        let min_rate = RateLimit::new(limit_bytes / MIN_RATE_PERIOD_SECONDS, Duration::ZERO);
        Self { limit_bytes, sent_bytes: 0, min_rate, is_behind: false, late_since: None }
    }

    #[inline]
    pub fn record_sent_bytes(&mut self, byte_count: usize) {
        self.sent_bytes += byte_count;
    }

    /// Call once for each tick of the node, with how long each shard's commit and each lane has
    /// waited. A failed or slow peer holds up a minority of them, and so throttles nothing.
    pub fn update_backlog(
        &mut self,
        outbox_bytes: usize,
        commit_waits: impl Iterator<Item = Duration>,
        lane_waits: impl Iterator<Item = Duration>,
    ) {
        self.is_behind = outbox_bytes > self.limit_bytes
            && (are_most_behind(commit_waits) || are_most_behind(lane_waits));
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Returns until when all timers must wait if the backlog stays, which may be in the past.
    pub fn poll_timer_start(&mut self, now: Instant) -> Instant {
        self.min_rate.charge(now, mem::take(&mut self.sent_bytes));
        self.min_rate.limit_debt(now, MAX_THROTTLE_DELAY);
        if self.is_behind { self.min_rate.get_ready_at() } else { Instant(0) }
    }

    /// Returns when the next round of late timers fires at the latest.
    ///
    /// After an outage every actor has many ticks to catch up on. Firing them at once would fill the
    /// outboxes faster than receivers drain them, so each round waits until the node `is_drained`.
    pub fn poll_late_start(&mut self, now: Instant, is_drained: impl FnOnce() -> bool) -> Instant {
        let latest = *self.late_since.get_or_insert(now) + MAX_CATCH_UP_DELAY;
        let earliest = self.poll_timer_start(now);
        if now < earliest || now >= latest || is_drained() { earliest } else { latest }
    }

    /// Call when the late timers have fired, or there are none.
    pub fn finish_late_wait(&mut self) {
        self.late_since = None;
    }
}

fn are_most_behind(waits: impl Iterator<Item = Duration>) -> bool {
    let (behind_count, total_count) = waits.fold((0, 0), |(behind, total), wait| {
        (behind + usize::from(wait >= BEHIND_AGE), total + 1)
    });
    3 * behind_count > 2 * total_count
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(1_000_000);

    /// Returns the credit of a node whose timers have just sent a second's worth of the minimum
    /// rate, and of whose 9 lanes `behind_count` are behind.
    fn build_credit(outbox_bytes: usize, behind_count: u32) -> TimerCredit {
        let mut credit = TimerCredit::new(&Limits::default());
        credit.sent_bytes = credit.limit_bytes / MIN_RATE_PERIOD_SECONDS;
        let lane_waits = (0..9).map(|index| BEHIND_AGE * u32::from(index < behind_count));
        credit.update_backlog(outbox_bytes, [Duration::ZERO].into_iter(), lane_waits);
        credit
    }

    #[test]
    fn timers_are_throttled_only_with_a_large_backlog_on_most_lanes() {
        let starts = [(13 << 20, 7), (13 << 20, 6), (11 << 20, 9)]
            .map(|(bytes, count)| build_credit(bytes, count).poll_timer_start(NOW));
        assert_eq!(starts, [NOW + Duration::from_secs(1), Instant(0), Instant(0)]);
    }

    #[test]
    fn late_timers_wait_for_a_drained_node_or_a_timeout_and_for_the_throttle() {
        let (mut credit, latest) = (build_credit(0, 0), NOW + MAX_CATCH_UP_DELAY);
        assert_eq!(credit.poll_late_start(NOW, || false), latest);
        assert!(credit.poll_late_start(NOW, || true) <= NOW);
        assert!(credit.poll_late_start(latest, || false) <= latest);
        let throttled_start = build_credit(13 << 20, 9).poll_late_start(NOW, || true);
        assert_eq!(throttled_start, NOW + Duration::from_secs(1));
    }
}
