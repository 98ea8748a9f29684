//! Whether a step actor keeps up with its declared step rate, or else with its voters. Only
//! monitoring reads this.

use std::time::Duration;

use super::ShardHost;
use super::inputs::ActorInputs;
use super::steps::StepState;
use crate::image::ActorImage;
use crate::time::{Instant, Now, WallTime};

/// Lost periods are not made up, so they are forgotten once the rate has been kept for this long.
const RECOVERY_MICROS: u64 = 2_000_000;

/// The periods in which an actor with a step rate has started no step.
#[derive(Default)]
pub(super) struct RateLag {
    /// The start of the last step, and the period then in force.
    last_step: (WallTime, u64),
    lost_time: Duration,
    last_loss_at: WallTime,
    pub turn_duration: Duration,
}

/// Tells votes that arrive faster than the steps take them from votes that were sent ahead, whose
/// backlog shrinks or stays at a limit.
#[derive(Default)]
pub(super) struct BacklogTrend {
    peak_count: u32,
    /// When the backlog last grew by an eighth, newest first.
    growth_times: [Option<Instant>; 3],
    /// The highest count, and when it was first reached. It shows growth that has slowed down.
    maximum: (u32, Instant),
}

impl StepState {
    /// Call at the end of each step, while its votes are still in `inputs`.
    #[inline]
    pub fn record_lag(
        &mut self,
        now: Now,
        started_at: WallTime,
        inputs: &ActorInputs,
        actor: &ActorImage,
    ) {
        let wait_time = now.monotonic - self.waiting_since;
        self.rate_lag.record_step(started_at, now.wall, actor.get_step_period(), wait_time);
        self.backlog_trend.record_count(now.monotonic, inputs.estimate_backlog_steps(actor));
    }
}

impl ShardHost {
    /// Call when the run continues: the periods in which it was stopped are not lost.
    pub fn reset_rate_lags(&mut self, now: WallTime) {
        for step in self.runtimes.iter_mut().filter_map(|runtime| runtime.step.as_deref_mut()) {
            (step.rate_lag.last_step.0, step.rate_lag.lost_time) = (now, Duration::ZERO);
        }
    }
}

impl RateLag {
    /// `wait_time` is the monotonic time since the previous step ended, which bounds a clock jump.
    #[inline]
    fn record_step(
        &mut self,
        started_at: WallTime,
        now: WallTime,
        period: u64,
        wait_time: Duration,
    ) {
        let skipped_time =
            self.get_skipped_time(started_at, period).min(wait_time + self.turn_duration);
        if !skipped_time.is_zero() {
            (self.lost_time, self.last_loss_at) = (self.lost_time + skipped_time, started_at);
        } else if started_at.abs_diff(self.last_loss_at) >= RECOVERY_MICROS {
            self.lost_time = Duration::ZERO;
        }
        self.last_step = (started_at, period);
        self.turn_duration = Duration::from_micros(now.saturating_sub(started_at));
    }

    /// `next_start` is the earliest time at which the next step can start, or has started.
    pub fn get_lost_time(
        &self,
        next_start: WallTime,
        period: u64,
        wait_time: Duration,
    ) -> Duration {
        self.lost_time
            + self.get_skipped_time(next_start, period).min(wait_time + self.turn_duration)
    }

    #[inline]
    fn get_skipped_time(&self, next_start: WallTime, period: u64) -> Duration {
        let (last_start, last_period) = self.last_step;
        if period == 0 || period != last_period {
            return Duration::ZERO;
        }
        Duration::from_micros(
            (next_start / period).saturating_sub(last_start / period + 1) * period,
        )
    }
}

impl BacklogTrend {
    /// Call in each step, with the pending votes of the voter whose vote is the oldest.
    #[inline]
    fn record_count(&mut self, now: Instant, vote_count: u32) {
        if vote_count > self.peak_count + self.peak_count / 8 {
            let [newest, previous, _] = self.growth_times;
            (self.peak_count, self.growth_times) = (vote_count, [Some(now), newest, previous]);
        } else if vote_count + 1 < self.peak_count - self.peak_count / 4 {
            *self = Self { peak_count: vote_count, ..Self::default() };
        }
        if vote_count > self.maximum.0 {
            self.maximum = (vote_count, now);
        }
    }

    /// Whether the backlog has grown repeatedly, and its next growth is not overdue.
    pub fn is_growing(&self, now: Instant) -> bool {
        let [Some(newest), Some(previous), Some(oldest)] = self.growth_times else { return false };
        let interval = (newest - previous).min(previous - oldest);
        now - self.maximum.1 <= interval * 6
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the states over a minute in which a large backlog gains one vote in each `period`.
    fn list_growth_states(period: u64) -> Vec<bool> {
        let mut trend = BacklogTrend::default();
        let mut record_count = |second: u64, count: u64| {
            trend.record_count(Instant(second * 1_000_000), count as u32);
            trend.is_growing(Instant(second * 1_000_000))
        };
        (1..=15).for_each(|second| _ = record_count(second, 8 * second));
        (1..=60).map(|second| record_count(15 + second, 120 + second / period)).collect()
    }

    #[test]
    fn backlog_grows_until_it_is_constant() {
        assert!(!list_growth_states(4).contains(&false));
        assert_eq!(list_growth_states(u64::MAX).last(), Some(&false));
    }
}
