//! Paces the frames that carry data and acknowledgements.
//!
//! A frame costs far more per write than per byte, at both ends and in the network. A saturated
//! machine that keeps writing small frames has no time left to drain its backlog, so the budget
//! shrinks as the node's commits slow down. `journal/lab-scale.md` has the measurements.

use std::time::Duration;

use crate::rate_limit::RateLimit;
use crate::time::Instant;

/// From 8,000 frames a second down to 800.
const MIN_FRAME_INTERVAL: Duration = Duration::from_micros(125);
const MAX_FRAME_INTERVAL: Duration = Duration::from_micros(1250);
/// The node may write this many frames in the time that a typical commit takes.
const FRAMES_PER_COMMIT_LATENCY: u32 = 100;
const BURST: Duration = Duration::from_millis(10);
/// Each commit moves the estimate of the median by this fraction of its value.
const MEDIAN_STEP_DIVISOR: u32 = 8;

pub(crate) struct FrameBudget {
    /// An estimate of the median, which one slow backup does not move.
    commit_latency: Duration,
    /// In microseconds, because the cost of a frame varies.
    limit: RateLimit,
}

impl Default for FrameBudget {
    fn default() -> Self {
        Self { commit_latency: Duration::ZERO, limit: RateLimit::new(1_000_000, BURST) }
    }
}

impl FrameBudget {
    pub fn record_commit(&mut self, latency: Duration) {
        let step = (self.commit_latency / MEDIAN_STEP_DIVISOR).max(MIN_FRAME_INTERVAL);
        self.commit_latency =
            latency.clamp(self.commit_latency.saturating_sub(step), self.commit_latency + step);
    }

    pub fn get_commit_latency(&self) -> Duration {
        self.commit_latency
    }

    pub fn get_ready_at(&self) -> Instant {
        self.limit.get_ready_at()
    }

    pub fn charge(&mut self, now: Instant, frame_count: usize) {
        let interval = (self.commit_latency / FRAMES_PER_COMMIT_LATENCY)
            .clamp(MIN_FRAME_INTERVAL, MAX_FRAME_INTERVAL);
        self.limit.charge(now, (interval * frame_count as u32).as_micros() as usize);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the wait after one frame to each of 200 peers.
    fn measure_wait(latencies_ms: &[u64]) -> Duration {
        let mut budget = FrameBudget::default();
        for latency in latencies_ms.iter().cycle().take(400) {
            budget.record_commit(Duration::from_millis(*latency));
        }
        budget.charge(Instant(0), 200);
        budget.get_ready_at() + BURST - Instant(0)
    }

    #[test]
    fn slow_commits_shrink_the_budget_and_one_slow_backup_does_not() {
        assert_eq!(measure_wait(&[2]), 200 * MIN_FRAME_INTERVAL);
        assert_eq!(measure_wait(&[2, 2, 2, 2, 2, 2, 2, 700]), 200 * MIN_FRAME_INTERVAL);
        assert_eq!(measure_wait(&[50]), Duration::from_millis(100));
        assert_eq!(measure_wait(&[700]), 200 * MAX_FRAME_INTERVAL);
    }
}
