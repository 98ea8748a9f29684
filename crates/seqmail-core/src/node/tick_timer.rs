//! Decides when the node's periodic work is due.
//!
//! A node that waits for a core would find a tick due in each of its time slices. Heartbeats, probes and
//! scans would then take all its CPU time, and leave none for the work that ends the overload.

use std::time::Duration;

use crate::time::Instant;

/// The resolution of heartbeats, failure detection, delayed receipts and parking.
pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// Ticks are at least this multiple of their usual delay apart, and of the last one's duration.
const INTERVAL_FACTOR: u32 = 4;
/// The time between two ticks is at most this fraction of the failure timeout.
const FAILURE_TIMEOUT_DIVISOR: u32 = 4;
/// A machine that stops for longer, while the others run, is evicted and not relieved.
const MIN_STARVED_DELAY: Duration = Duration::from_millis(200);
/// The usual delay is the median of this many, which a pause or a long pass does not move.
const SAMPLE_COUNT: usize = 5;
/// A tick recalls every shard, and may then wait for a preempted borrower. So it waits this long for the
/// loans of a round.
const MAX_POSTPONEMENT: Duration = Duration::from_millis(25);

pub(super) struct TickTimer {
    pub last_tick_at: Instant,
    interval: Duration,
    /// Of a node that has a core.
    min_interval: Duration,
    max_gap: Duration,
    /// Of the last tick's flush, once that has ended.
    duration: Option<Duration>,
    /// The last time at which the due tick was postponed.
    postponed_at: Option<Instant>,
    /// Newest first.
    delays: [Duration; SAMPLE_COUNT],
}

impl TickTimer {
    pub fn new(now: Instant) -> Self {
        let (max_gap, duration, postponed_at, delays) = Default::default();
        Self {
            last_tick_at: now,
            interval: TICK_INTERVAL,
            min_interval: TICK_INTERVAL,
            max_gap,
            duration,
            postponed_at,
            delays,
        }
    }

    pub fn get_deadline(&self) -> Instant {
        self.get_due_time() + self.postponed_at.map_or(Duration::ZERO, |_| MAX_POSTPONEMENT)
    }

    /// Returns whether to start a tick.
    pub fn poll_tick(&mut self, now: Instant, should_postpone: bool) -> bool {
        let due_at = self.get_due_time();
        if should_postpone && (due_at..due_at + MAX_POSTPONEMENT).contains(&now) {
            self.postponed_at = Some(now);
            return false;
        }
        now >= due_at
    }

    fn get_due_time(&self) -> Instant {
        let duration = self.duration.unwrap_or_default();
        let interval = (duration * INTERVAL_FACTOR).min(duration + self.max_gap);
        self.last_tick_at + interval.max(self.interval)
    }

    pub fn set_load_factor(&mut self, load_factor: u32) {
        self.min_interval = TICK_INTERVAL * load_factor;
        self.interval = self.interval.max(self.min_interval);
    }

    /// Whether several of the last ticks were late by `MIN_STARVED_DELAY`.
    pub fn is_starved(&self) -> bool {
        self.delays.iter().filter(|delay| **delay > MIN_STARVED_DELAY).count() > 1
    }

    /// Returns by which factor ticks are rarer than on a node that has a core.
    pub fn get_slowdown(&self) -> f64 {
        self.interval.div_duration_f64(self.min_interval)
    }

    /// Returns for how long the node has been unable to run this tick, apart from its postponement.
    pub fn start_tick(&mut self, now: Instant, failure_timeout: Duration) -> Duration {
        self.delays.rotate_right(1);
        self.delays[0] = now - self.postponed_at.take().unwrap_or(self.get_due_time());
        let overrun = self.duration.take().unwrap_or_default().saturating_sub(self.interval);
        let usual_delay = *self.delays.clone().select_nth_unstable(SAMPLE_COUNT / 2).1;
        self.max_gap = failure_timeout / FAILURE_TIMEOUT_DIVISOR;
        self.interval = (usual_delay * INTERVAL_FACTOR).min(self.max_gap).max(self.min_interval);
        self.last_tick_at = now;
        self.delays[0] + overrun
    }

    /// Call after each flush, once its outputs have been executed.
    pub fn record_flush_end(&mut self, now: Instant) {
        self.duration.get_or_insert(now - self.last_tick_at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the interval in ms after each tick, which is late by the next of `delays_ms`.
    fn list_intervals<const N: usize>(delays_ms: [u64; N]) -> [u128; N] {
        let mut timer = TickTimer::new(Instant(0));
        delays_ms.map(|delay_ms| {
            let now = timer.get_deadline() + Duration::from_millis(delay_ms);
            timer.start_tick(now, Duration::from_millis(800));
            (timer.get_deadline() - now).as_millis()
        })
    }

    #[test]
    fn postponement_is_bounded_and_is_no_delay() {
        let (mut timer, at_millis) =
            (TickTimer::new(Instant(0)), |millis: u64| Instant(millis * 1000));
        assert_eq!([40, 50, 74].map(|it| timer.poll_tick(at_millis(it), true)), [false; 3]);
        assert_eq!(timer.get_deadline(), at_millis(75));
        assert!(timer.poll_tick(at_millis(74), false) && timer.poll_tick(at_millis(75), true));
        assert_eq!(timer.start_tick(at_millis(75), Duration::MAX), Duration::from_millis(1));
        assert_eq!(timer.get_deadline(), at_millis(125));
    }

    #[test]
    fn long_tick_leaves_time_for_other_work() {
        let intervals = [5, 30, 5000].map(|duration_ms| {
            let (mut timer, now) = (TickTimer::new(Instant(0)), Instant(50_000));
            timer.start_tick(now, Duration::from_millis(800));
            timer.record_flush_end(now + Duration::from_millis(duration_ms));
            (timer.get_deadline() - now).as_millis()
        });
        assert_eq!(intervals, [50, 120, 5200]);
    }

    #[test]
    fn ticks_are_rarer_only_while_most_are_late() {
        assert_eq!(list_intervals([0, 5000, 300, 0, 0]), [50; 5]);
        assert_eq!(list_intervals([30, 30, 30, 900, 900, 900]), [50, 50, 120, 120, 120, 200]);
        assert_eq!(list_intervals([40, 40, 40, 0, 0, 0]), [50, 50, 160, 160, 160, 50]);
    }
}
