//! Derives the length of a node's waits from its message rate. A quiet node's are zero.

use std::mem;
use std::time::Duration;

use crate::config::Limits;
use crate::node::turn_summary::TurnSummary;
use crate::time::Instant;

/// A timer's turn saves and replicates its actor, so it counts as this many deliveries.
const DELIVERIES_PER_TIMER: u64 = 24;
const MAX_DELAY: Duration = Duration::from_millis(16);
/// A shorter wait is below the resolution of the driver's poll.
const MIN_DELAY: Duration = Duration::from_millis(1);
/// Timers wait up to this multiple of their part of the delay, and up to this fraction of their
/// shortest interval.
const TIMER_DELAY_FACTOR: u32 = 8;
const TIMER_INTERVAL_DIVISOR: u64 = 6;
const RATE_INTERVAL: Duration = Duration::from_millis(200);
/// The delay falls by at most this fraction in each interval, which may be shorter than one step.
const DELAY_DECAY_DIVISOR: u32 = 2;

#[derive(Default)]
pub(super) struct BatchDelay {
    delay: Duration,
    timer_delay: Duration,
    /// In microseconds. Zero or a power of two.
    timer_period: u64,
    measured_at: Instant,
    measured_count: u64,
    /// The timers that have fired since `measured_at`.
    timer_count: u64,
    /// The deliveries that they have sent.
    timer_delivery_count: u64,
    /// The least time from one of them to a timer that its turn has set, in microseconds.
    min_timer_interval: Option<u64>,
}

impl BatchDelay {
    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    /// Returns the part of the delay that timers cause. They fire whether or not their last
    /// messages have arrived, so this wait lowers no rate, as it would for requests.
    pub fn get_timer_delay(&self) -> Duration {
        self.timer_delay
    }

    /// Returns the interval between rounds of timers, in microseconds. Zero if they do not wait.
    pub fn get_timer_period(&self) -> u64 {
        self.timer_period
    }

    #[inline]
    pub fn record_turn(&mut self, turn: &TurnSummary) {
        let Some(timer) = &turn.timer else { return };
        self.timer_delivery_count += turn.sent_count as u64;
        self.min_timer_interval =
            self.min_timer_interval.into_iter().chain(timer.min_interval).min();
    }

    pub fn count_timers(&mut self, timer_count: usize) {
        self.timer_count += timer_count as u64;
    }

    /// `delivery_count` is the total that the node has sent and received.
    pub fn handle_tick(&mut self, now: Instant, delivery_count: u64, limits: &Limits) {
        let elapsed = now - self.measured_at;
        if elapsed < RATE_INTERVAL {
            return;
        }
        let timer_cost = mem::take(&mut self.timer_count) * DELIVERIES_PER_TIMER;
        let count = delivery_count - mem::replace(&mut self.measured_count, delivery_count);
        // Each delivery is counted once as sent and once as received.
        let timer_share = (2 * mem::take(&mut self.timer_delivery_count)).min(count);
        let decayed = self.delay - self.delay / DELAY_DECAY_DIVISOR;
        self.delay = round_delay(compute_delay(timer_cost + count, elapsed, limits).max(decayed));
        self.timer_delay = round_delay(compute_delay(timer_cost + timer_share, elapsed, limits));
        self.update_timer_period();
        self.measured_at = now;
    }

    /// Each round of timers costs three frames on every link, however few timers it has. So timers
    /// wait longer than the delay, if that is little compared with their own intervals.
    fn update_timer_period(&mut self) {
        let max_wait = self.min_timer_interval.take().unwrap_or(0) / TIMER_INTERVAL_DIVISOR;
        let timer_wait =
            (self.timer_delay * TIMER_DELAY_FACTOR).min(Duration::from_micros(max_wait));
        let wait = timer_wait.clamp(self.delay, MAX_DELAY).as_micros() as u64;
        self.timer_period = if wait == 0 { 0 } else { (wait * 3 / 4).next_power_of_two() };
    }
}

fn compute_delay(delivery_count: u64, elapsed: Duration, limits: &Limits) -> Duration {
    let rate = delivery_count as f64 / elapsed.as_secs_f64();
    MAX_DELAY.mul_f64((rate / limits.batching_messages_per_second as f64).min(1.0))
}

fn round_delay(delay: Duration) -> Duration {
    if delay < MIN_DELAY { Duration::ZERO } else { delay }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::schedule::tests::to_instant;

    #[test]
    fn delay_follows_the_rate_and_is_zero_within_a_second_of_silence() {
        let (mut delay, mut total_count) = (BatchDelay::default(), 0);
        let counts = [9_000, 80_000, 1_000_000, 0, 0, 0, 0, 0];
        let measure_delay = |(index, count): (u64, u64)| {
            total_count += count;
            delay.handle_tick(to_instant(200 * index), total_count, &Limits::default());
            delay.get_delay().as_millis()
        };
        let delays: Vec<_> = (1..).zip(counts).map(measure_delay).collect();
        assert_eq!(delays, [0, 8, 16, 8, 4, 2, 1, 0]);
    }
}
