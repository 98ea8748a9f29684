//! Gives timers that are due at different times common rounds. Each round costs a record for each
//! shard and a frame for each link, however few timers it has.

use std::time::Duration;

use crate::time::{Instant, Now};

/// After a round, the next waits this long for each of its timers.
const SLACK_PER_TIMER_MICROS: u64 = 500;
/// A shorter wait is below the resolution of the driver's poll.
const MIN_SLACK_MICROS: u64 = 1 << 10;
const MAX_SLACK_MICROS: u64 = 1 << 14;
/// No timer waits longer than this fraction of the round's shortest interval.
const INTERVAL_DIVISOR: u64 = 6;

#[derive(Default)]
pub(super) struct TimerSlack {
    fired_at: Now,
    timer_count: u64,
    /// The least time from one of the round's timers to a timer that its turn has set.
    min_interval: Option<u64>,
}

impl TimerSlack {
    pub fn start_round(&mut self, now: Now, timer_count: usize) {
        *self = Self { fired_at: now, timer_count: timer_count as u64, min_interval: None };
    }

    #[inline]
    pub fn record_interval(&mut self, interval: Option<u64>) {
        self.min_interval = self.min_interval.into_iter().chain(interval).min();
    }

    /// Returns when timers may fire next: at a multiple of a power of two on the wall clock. Nodes with
    /// similar loads therefore fire together, and their records share journal writes and wake-ups.
    pub fn get_next_start(&self) -> Instant {
        let slack = (self.timer_count * SLACK_PER_TIMER_MICROS)
            .min(self.min_interval.unwrap_or(0) / INTERVAL_DIVISOR)
            .min(MAX_SLACK_MICROS);
        if slack < MIN_SLACK_MICROS {
            return Instant(0);
        }
        let period = 1 << slack.ilog2();
        self.fired_at.monotonic + Duration::from_micros(period - self.fired_at.wall % period)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slack_grows_with_the_round_up_to_a_sixth_of_its_shortest_interval() {
        let rounds = [(2, Some(100_000)), (9, Some(100_000)), (900, Some(100_000))];
        let short_rounds = [(900, Some(13_000)), (900, Some(5_000)), (900, None)];
        let get_start = |(timer_count, interval)| {
            let mut slack = TimerSlack::default();
            slack.start_round(Now { monotonic: Instant(50), wall: (1 << 20) + 50 }, timer_count);
            slack.record_interval(interval);
            slack.get_next_start().0
        };
        assert_eq!(rounds.map(get_start), [0, 4096, 16_384]);
        assert_eq!(short_rounds.map(get_start), [2048, 0, 0]);
    }
}
