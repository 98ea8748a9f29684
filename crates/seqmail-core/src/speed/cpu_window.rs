//! The driver's recent measurements of the time in which the node could not run, and of its packet loss.

use std::collections::VecDeque;
use std::time::Duration;

use super::window::compute_trimmed_mean;
use super::{PERIOD_COUNT, SPEED_PERIOD};

const WINDOW_DURATION: Duration = SPEED_PERIOD.saturating_mul(PERIOD_COUNT as u32);
/// One stop extends the sample in which it begins, and so never fills this many.
const RISE_SAMPLE_COUNT: usize = 3;
/// Fewer segments in a window count as this many, so that a few retransmissions are no packet loss.
const MIN_SEGMENT_COUNT: u64 = 200;

/// What the driver has measured in one interval of about [`SPEED_PERIOD`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CpuSample {
    pub duration: Duration,
    /// The part of `duration` in which a thread of the node would have waited for a core.
    pub wait_time: Duration,
    /// The same if the node had its cores to itself: the process or its virtual machine was stopped.
    pub stop_time: Duration,
    /// The mean delay of a wake-up that was due at an arbitrary time.
    pub wake_delay: Duration,
    /// The data segments that the node's connections have sent for the first time, and again after a loss.
    pub segment_count: u64,
    pub retransmission_count: u64,
}

#[derive(Default)]
pub(super) struct CpuWindow {
    /// Newest first.
    samples: VecDeque<CpuSample>,
}

impl CpuWindow {
    pub fn add_sample(&mut self, sample: CpuSample) {
        self.samples.push_front(sample);
        self.samples.truncate(2 * PERIOD_COUNT);
    }

    /// Time without samples has no waits.
    pub fn compute_percent(&self, get_time: fn(&CpuSample) -> Duration) -> u8 {
        let get_share = |(sample, weight): (&CpuSample, f64)| {
            weight * get_time(sample).div_duration_f64(sample.duration).min(1.0)
        };
        (100.0 * self.iter_weighted_samples().map(get_share).sum::<f64>()).round() as u8
    }

    /// Returns the share that each of the last `RISE_SAMPLE_COUNT` samples has reached.
    pub fn compute_latest_percent(&self, get_time: fn(&CpuSample) -> Duration) -> u8 {
        let get_share = |it: &CpuSample| get_time(it).div_duration_f64(it.duration);
        let shares = (0..RISE_SAMPLE_COUNT).map(|it| self.samples.get(it).map_or(0.0, get_share));
        (100.0 * shares.fold(1.0, f64::min)).round() as u8
    }

    pub fn compute_wake_delay(&self) -> Duration {
        let get_delay = |index| self.samples.get(index).map_or(Duration::ZERO, |it| it.wake_delay);
        compute_trimmed_mean(std::array::from_fn(get_delay))
    }

    pub fn compute_retransmission_percent(&self) -> u8 {
        let samples = || self.iter_weighted_samples().map(|(sample, _)| sample);
        let retransmission_count: u64 = samples().map(|it| it.retransmission_count).sum();
        let total = retransmission_count + samples().map(|it| it.segment_count).sum::<u64>();
        (100 * retransmission_count / total.max(MIN_SEGMENT_COUNT)) as u8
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_loss_shows_after_three_samples_and_one_long_stop_does_not() {
        let mut window = CpuWindow::default();
        let percents = [(900, 800), (250, 0), (250, 150), (250, 200), (250, 175)].map(|millis| {
            let [duration, stop_time] = [millis.0, millis.1].map(Duration::from_millis);
            window.add_sample(CpuSample { duration, stop_time, ..CpuSample::default() });
            window.compute_latest_percent(|sample| sample.stop_time)
        });
        assert_eq!(percents, [0, 0, 0, 0, 60]);
    }
}
