//! A latency for each recent period, and a mean of them that one short interruption does not move.

use std::mem;
use std::time::Duration;

use super::PERIOD_COUNT;

/// An interruption of up to two periods' length affects at most this many.
const TRIMMED_PERIOD_COUNT: usize = 3;

/// Newest first.
pub(super) type PeriodLatencies = [Duration; PERIOD_COUNT];

#[derive(Default)]
pub(super) struct LatencyWindow {
    periods: PeriodLatencies,
    /// The sum and the number of the current period's samples.
    total: Duration,
    sample_count: u32,
}

impl LatencyWindow {
    pub fn add_sample(&mut self, latency: Duration) {
        self.total += latency;
        self.sample_count += 1;
    }

    /// Returns whether the period has a sample. Without one it repeats the faster of the previous
    /// two, so that one slow operation does not fill the window.
    /// `pending_latency` is the age of the oldest unfinished operation.
    pub fn finish_period(&mut self, pending_latency: Option<Duration>) -> bool {
        let mean = mem::take(&mut self.total).checked_div(mem::take(&mut self.sample_count));
        let latency = mean.max(pending_latency);
        let repeated = self.periods[0].min(self.periods[1]);
        self.periods.rotate_right(1);
        self.periods[0] = latency.unwrap_or(repeated);
        latency.is_some()
    }

    pub fn get_latest(&self) -> Duration {
        self.periods[0]
    }

    pub fn get_periods(&self) -> PeriodLatencies {
        self.periods
    }
}

/// Returns the mean without the slowest periods.
pub(super) fn compute_trimmed_mean(mut periods: PeriodLatencies) -> Duration {
    periods.sort_unstable();
    let kept = &periods[..PERIOD_COUNT - TRIMMED_PERIOD_COUNT];
    kept.iter().sum::<Duration>() / kept.len() as u32
}
