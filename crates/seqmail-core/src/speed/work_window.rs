//! Measures how long the node's own work takes. On virtual machines, that predicts the last node of a step
//! much better than the lost CPU time does, which omits slower cores and wake-ups.

use std::collections::VecDeque;
use std::time::Duration;

use super::PERIOD_COUNT;

/// The share of the work that does not depend on the number of shards.
const FIXED_SHARE: f64 = 0.3;
/// With a lower load, the error of `FIXED_SHARE` would exceed the differences between machines.
const MIN_LOAD: f64 = 0.2;

#[derive(Clone, Copy)]
pub(crate) struct WorkSample {
    /// The node's total time in turns, writes and sending.
    pub total_time: Duration,
    pub step_count: u64,
    /// The node's primaries, as a multiple of the mean number.
    pub load: f64,
}

#[derive(Default)]
pub(super) struct WorkWindow {
    /// One for the end of each period, oldest first.
    samples: VecDeque<WorkSample>,
}

impl WorkWindow {
    /// A change of the load restarts the window, and the period after it has the work of the takeovers.
    pub fn add_sample(&mut self, sample: WorkSample) {
        if self.samples.len() > PERIOD_COUNT + 1 {
            self.samples.pop_front();
        }
        self.samples.retain(|previous| previous.load == sample.load);
        self.samples.push_back(sample);
    }

    /// Returns the time at a load of 1, for one step or, without steps, for one period.
    pub fn compute_work_time(&self) -> Option<Duration> {
        let (first, last) = (self.samples.get(1)?, self.samples.back()?);
        let period_count = self.samples.len() - 2;
        let count = match last.step_count {
            0 => period_count as u64,
            step_count => step_count - first.step_count,
        };
        let size = count as f64 * (FIXED_SHARE + (1.0 - FIXED_SHARE) * last.load);
        (count >= PERIOD_COUNT as u64 / 2
            && period_count >= PERIOD_COUNT / 2
            && last.load >= MIN_LOAD)
            .then(|| (last.total_time - first.total_time).div_f64(size))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_time_is_the_same_at_any_load_and_omits_the_takeovers() {
        let (mut window, mut total_time, mut step_count) =
            (WorkWindow::default(), Duration::ZERO, 0);
        for (load, step_millis, expected) in
            [(1.0, 10, Some(10)), (2.0, 17, Some(10)), (0.1, 1, None)]
        {
            for period in 0..6 {
                assert!(period == 0 || window.compute_work_time().is_none());
                total_time += Duration::from_millis(if period < 2 { 200 } else { 2 * step_millis });
                step_count += 2;
                window.add_sample(WorkSample { total_time, step_count, load });
            }
            let millis =
                window.compute_work_time().map(|it| (it.as_secs_f64() * 1e3).round() as u64);
            assert_eq!(millis, expected, "load {load}");
        }
    }
}
