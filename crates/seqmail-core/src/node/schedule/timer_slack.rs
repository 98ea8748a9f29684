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
/// Both limits are twice as high from this many timers. Each round then also costs most of their
/// recipients a turn.
const MANY_TIMER_COUNT: u64 = 200;

#[derive(Default)]
pub(super) struct TimerSlack {
    fired_at: Now,
    timer_count: u64,
    /// The least time from one of the round's timers to a timer that its turn has set. Until one
    /// `has_fired`, it is that of the round before: its actors may handle their messages first.
    min_interval: Option<u64>,
    has_fired: bool,
}

impl TimerSlack {
    pub fn start_round(&mut self, now: Now, timer_count: usize) {
        (self.fired_at, self.timer_count, self.has_fired) = (now, timer_count as u64, false);
    }

    #[inline]
    pub fn record_interval(&mut self, interval: Option<u64>) {
        let earlier = self.min_interval.filter(|_| self.has_fired);
        (self.min_interval, self.has_fired) = (earlier.into_iter().chain(interval).min(), true);
    }

    /// Returns when timers may fire next: at a multiple of a power of two on the wall clock. Nodes with
    /// similar loads therefore fire together, and their records share journal writes and wake-ups.
    pub fn get_next_start(&self) -> Instant {
        let interval_share =
            self.min_interval.unwrap_or(0) / INTERVAL_DIVISOR * self.get_limit_factor();
        let slack = self.get_max_slack().min(interval_share);
        if slack < MIN_SLACK_MICROS {
            return Instant(0);
        }
        let period = 1 << slack.ilog2();
        self.fired_at.monotonic + Duration::from_micros(period - self.fired_at.wall % period)
    }

    fn get_max_slack(&self) -> u64 {
        (self.timer_count * SLACK_PER_TIMER_MICROS).min(MAX_SLACK_MICROS * self.get_limit_factor())
    }

    fn get_limit_factor(&self) -> u64 {
        if self.timer_count >= MANY_TIMER_COUNT { 2 } else { 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slack_grows_with_the_round_up_to_a_fraction_of_its_shortest_interval() {
        let rounds = [(2, Some(100_000)), (9, Some(100_000)), (199, Some(100_000))];
        let short_rounds = [(199, Some(13_000)), (199, Some(5_000)), (199, None)];
        let get_start = |(timer_count, interval)| {
            let mut slack = TimerSlack::default();
            slack.start_round(Now { monotonic: Instant(50), wall: (1 << 20) + 50 }, timer_count);
            slack.record_interval(interval);
            slack.get_next_start().0
        };
        assert_eq!(rounds.map(get_start), [0, 4096, 16_384]);
        assert_eq!(short_rounds.map(get_start), [2048, 0, 0]);
        let large_rounds = [(900, Some(1_000_000)), (900, Some(100_000)), (900, Some(13_000))];
        assert_eq!(large_rounds.map(get_start), [32_768, 32_768, 4096]);
        assert_eq!([(900, Some(2_500)), (900, None)].map(get_start), [0, 0]);
    }

    #[test]
    fn round_has_the_interval_of_the_one_before_until_a_timer_has_fired() {
        let (mut slack, now) = (TimerSlack::default(), Now::default());
        slack.start_round(now, 100);
        slack.record_interval(Some(100_000));
        slack.start_round(now, 100);
        assert_eq!(slack.get_next_start(), Instant(16_384));
        slack.record_interval(None);
        assert_eq!(slack.get_next_start(), Instant(0));
    }
}
