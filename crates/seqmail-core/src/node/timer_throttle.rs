//! Delays timers while the whole node is behind, so that overload waits as due timers and not as
//! stored messages.
//!
//! A stored message takes memory on three nodes, and one that stays for long is also copied into
//! checkpoints and standby deltas, which lowers the capacity that is already short.

use std::mem;
use std::time::Duration;

use super::Node;
use crate::config::Limits;
use crate::format::message::DELIVERY_OVERHEAD_BYTES;
use crate::rate_limit::RateLimit;
use crate::time::Instant;
use crate::turn::Turn;

/// A lane or a shard is behind once it has waited this long. An ack takes up to 200 ms without load.
const BEHIND_AGE: Duration = Duration::from_millis(300);
/// Throttled timers still send the backlog limit in this time, so those that send little fire on
/// time however many messages handlers send.
const MIN_RATE_PERIOD_SECONDS: usize = 4;
const MAX_DELAY: Duration = Duration::from_secs(2);

pub(super) struct TimerThrottle {
    /// The backlog above which timers can be throttled.
    limit_bytes: usize,
    /// What timers have sent since the last flush.
    sent_bytes: usize,
    min_rate: RateLimit,
}

impl TimerThrottle {
    pub fn new(limits: &Limits) -> Self {
        let limit_bytes = limits.lane_queue_bytes.div_ceil(2);
        let min_rate = RateLimit::new(limit_bytes / MIN_RATE_PERIOD_SECONDS, Duration::ZERO);
        Self { limit_bytes, sent_bytes: 0, min_rate }
    }

    #[inline]
    pub fn record_turn(&mut self, turn: &Turn) {
        if turn.timer.is_some() {
            self.sent_bytes += turn.context.messages.len()
                + DELIVERY_OVERHEAD_BYTES * turn.context.recipients.len();
        }
    }
}

impl Node {
    /// Returns until when timers must wait if the backlog stays, which may be in the past.
    pub(super) fn update_timer_throttle(&mut self) -> Instant {
        let (now, throttle) = (self.environment.now, &mut self.timer_throttle);
        throttle.min_rate.charge(now, mem::take(&mut throttle.sent_bytes));
        throttle.min_rate.limit_debt(now, MAX_DELAY);
        let ready_at = throttle.min_rate.get_ready_at();
        if ready_at > now && self.is_behind_everywhere() { ready_at } else { Instant(0) }
    }

    /// A failed or slow peer holds up a minority of the lanes and commits. It must delay only the
    /// traffic addressed to it.
    fn is_behind_everywhere(&self) -> bool {
        let now = self.environment.now;
        let primaries = self.shards.iter().filter(|local| local.host.is_some());
        let replicas = primaries.map(|local| &local.replica);
        let outbox_bytes: usize =
            replicas.clone().map(|replica| replica.copy.log.get_outbox_bytes()).sum();
        let commit_waits =
            replicas.map(|replica| now - replica.get_uncommitted_since().unwrap_or(now));
        outbox_bytes > self.timer_throttle.limit_bytes
            && (are_most_behind(commit_waits) || are_most_behind(self.outbox.iter_lane_waits(now)))
    }
}

fn are_most_behind(waits: impl Iterator<Item = Duration>) -> bool {
    let (behind_count, total_count) = waits.fold((0, 0), |(behind, total), wait| {
        (behind + usize::from(wait >= BEHIND_AGE), total + 1)
    });
    3 * behind_count > 2 * total_count
}
