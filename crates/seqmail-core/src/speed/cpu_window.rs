//! The driver's recent measurements of the time in which the node could not run.

use std::collections::VecDeque;
use std::time::Duration;

use super::{PERIOD_COUNT, SPEED_PERIOD};

const WINDOW_DURATION: Duration = SPEED_PERIOD.saturating_mul(PERIOD_COUNT as u32);

/// What the driver has measured in one interval of about [`SPEED_PERIOD`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CpuSample {
    pub duration: Duration,
    /// The part of `duration` in which a thread of the node would have waited for a core.
    pub wait_time: Duration,
    /// The mean delay of a wake-up that was due at an arbitrary time.
    pub wake_delay: Duration,
}

#[derive(Default)]
pub(super) struct CpuWindow {
    /// Newest first. All but the last fit in `WINDOW_DURATION`.
    samples: VecDeque<CpuSample>,
}

impl CpuWindow {
    pub fn add_sample(&mut self, sample: CpuSample) {
        self.samples.push_front(sample);
        self.samples.truncate(self.iter_weighted_samples().count().min(2 * PERIOD_COUNT));
    }

    /// Returns the percentage of waiting time and the mean wake delay. Time without samples has neither.
    pub fn compute_means(&self) -> (u8, Duration) {
        let (mut wait_share, mut wake_delay) = (0.0, Duration::ZERO);
        for (sample, weight) in self.iter_weighted_samples() {
            wait_share += weight * sample.wait_time.div_duration_f64(sample.duration).min(1.0);
            wake_delay += sample.wake_delay.mul_f64(weight);
        }
        ((100.0 * wait_share).round() as u8, wake_delay)
    }

    /// Iterates over the samples in the window, each with its share of the window.
    fn iter_weighted_samples(&self) -> impl Iterator<Item = (&CpuSample, f64)> {
        let mut remaining = WINDOW_DURATION;
        self.samples.iter().filter_map(move |sample| {
            let duration = sample.duration.min(remaining);
            remaining -= duration;
            (!duration.is_zero()).then(|| (sample, duration.div_duration_f64(WINDOW_DURATION)))
        })
    }
}
