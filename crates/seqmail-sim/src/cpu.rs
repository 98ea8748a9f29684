//! When a node's process may run: the cost of its work, its machine's jitter, and a slow CPU.

use std::time::Duration;

use seqmail_core::speed::{CpuSample, SPEED_PERIOD};
use seqmail_core::time::Instant;

use crate::config::ProcessConfig;
use crate::random::{Draw, Rng, micros};

/// Each competitor for the core runs for up to this long before a woken process does.
const TIME_SLICE_MICROS: u64 = 2000;
/// The share of the polls that `ProcessConfig::max_jitter` follows.
const JITTER_PROBABILITY: f64 = 0.01;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CpuCondition {
    /// The other processes that take an equal share of each core.
    pub competitor_count: u32,
    /// The process is stopped for the first duration at the start of each period of the second.
    pub stops: Option<(Duration, Duration)>,
}

#[derive(Default)]
pub(crate) struct Cpu {
    condition: CpuCondition,
    busy_until: Instant,
    /// What the real driver would measure since `sample_start`, up to `accounted_until`.
    sample_start: Instant,
    accounted_until: Instant,
    wait_time: Duration,
}

impl Cpu {
    pub fn set_condition(&mut self, now: Instant, condition: CpuCondition) {
        self.account_time(now);
        self.condition = condition;
    }

    /// Call when the process starts.
    pub fn restart(&mut self, now: Instant) {
        let (condition, wait_time) = (self.condition, Duration::ZERO);
        *self =
            Self { condition, busy_until: now, sample_start: now, accounted_until: now, wait_time };
    }

    /// Returns the first time from `time` on at which the process can poll.
    pub fn get_next_run_time(&self, time: Instant) -> Instant {
        let time = time.max(self.busy_until);
        time + self.get_remaining_stop(time)
    }

    /// Returns for how much longer all threads of the process are stopped.
    pub fn get_remaining_stop(&self, time: Instant) -> Duration {
        let Some((stopped, period)) = self.condition.stops else { return Duration::ZERO };
        stopped.saturating_sub(micros(time.0 % period.as_micros() as u64))
    }

    /// Returns how long work of `cpu_time` takes, on average.
    pub fn scale_duration(&self, cpu_time: Duration) -> Duration {
        let duration = cpu_time * (self.condition.competitor_count + 1);
        let Some((stopped, period)) = self.condition.stops else { return duration };
        let run_micros = (period - stopped).as_micros().max(1);
        micros((duration.as_micros() * period.as_micros() / run_micros) as u64)
    }

    /// Keeps the process from polling until a poll of `event_count` events has had its CPU time.
    pub fn charge_poll(
        &mut self,
        now: Instant,
        event_count: usize,
        config: &ProcessConfig,
        rng: &mut Rng,
    ) {
        let competitor_count = self.condition.competitor_count;
        let mut duration = config.event_time * event_count as u32 * (competitor_count + 1);
        if competitor_count > 0 {
            duration += micros(rng.u64(..=TIME_SLICE_MICROS) * u64::from(competitor_count));
        }
        if !config.max_jitter.is_zero() && rng.draw_bool(JITTER_PROBABILITY) {
            let jitter = rng.draw_duration(config.max_jitter / 16, config.max_jitter);
            duration += jitter;
            self.wait_time += jitter;
        }
        self.busy_until = now + duration;
    }

    /// Returns a sample once in each `SPEED_PERIOD`.
    pub fn poll_sample(&mut self, now: Instant) -> Option<CpuSample> {
        let duration = now - self.sample_start;
        if duration < SPEED_PERIOD {
            return None;
        }
        self.account_time(now);
        self.sample_start = now;
        let wait_time = std::mem::take(&mut self.wait_time).min(duration);
        let CpuCondition { competitor_count, stops } = self.condition;
        let stop_delay = stops.map_or(Duration::ZERO, |(stopped, period)| {
            micros((stopped.as_micros().pow(2) / period.as_micros() / 2) as u64)
        });
        let wake_delay = stop_delay + micros(TIME_SLICE_MICROS / 2) * competitor_count;
        Some(CpuSample { duration, wait_time, wake_delay, ..CpuSample::default() })
    }

    fn account_time(&mut self, now: Instant) {
        let start = std::mem::replace(&mut self.accounted_until, now);
        let stopped_time = self.compute_stopped_time(now) - self.compute_stopped_time(start);
        let running_time = (now - start) - stopped_time;
        self.wait_time += (now - start) - running_time / (self.condition.competitor_count + 1);
    }

    /// Returns the total length of the stops from time 0 to `time`.
    fn compute_stopped_time(&self, time: Instant) -> Duration {
        let Some((stopped, period)) = self.condition.stops else { return Duration::ZERO };
        let [stopped, period] = [stopped, period].map(|duration| duration.as_micros() as u64);
        micros(time.0 / period * stopped + (time.0 % period).min(stopped))
    }
}
