//! What the planner remembers of one node: its recent cost, and when it lost or regained shards.
//!
//! A limit of bandwidth or CPU time is invisible without load. So a node that has lost shards counts
//! as slow for a *hold time*, which doubles with each relapse, and then returns on probation.
//! The times are multiples of the `period`, which is `Timeouts::overload`.

use std::mem;
use std::time::Duration;

use crate::speed::PathCost;
use crate::time::Instant;

/// The first hold time, and the most for a hold time and the two plans of the return.
const MIN_HOLD_PERIOD_COUNT: u32 = 2;
const MAX_ABSENCE_PERIOD_COUNT: u32 = 10;
/// A node that loses shards within this many periods of a return has relapsed.
const RELAPSE_PERIOD_COUNT: u32 = 12;
/// The time constant with which the expected cost follows a faster sample.
const DECAY_PERIOD_COUNT: f64 = 0.8;
/// The same while the node still loses CPU time. Stolen time rises again on the same machines.
const NOISY_DECAY_PERIOD_COUNT: f64 = 2.0;
/// The time constants with which the work factor follows its samples, and returns to 1 without any.
const WORK_PERIOD_COUNT: f64 = 0.4;
const WORK_MEMORY_PERIOD_COUNT: f64 = 12.0;

pub(super) struct NodeHistory {
    pub latest_cost: PathCost,
    /// Rises with a sample at once, and falls gradually.
    pub expected_cost: PathCost,
    /// The round trip that `latest_cost` includes.
    pub round_trip: Duration,
    /// The recent mean of `PathCost::compute_work_factor`.
    pub work_factor: f64,
    pub changed_at: Option<Instant>,
    pub returned_at: Option<Instant>,
    /// The shards of this home that have a substitute, plus 1 if the node is relieved.
    absent_count: usize,
    /// The cost for which the node last lost shards, unless it has regained any since.
    held_cost: Option<PathCost>,
    relapse_count: u32,
}

impl Default for NodeHistory {
    fn default() -> Self {
        Self {
            latest_cost: PathCost::FAST,
            expected_cost: PathCost::FAST,
            round_trip: Duration::ZERO,
            work_factor: 1.0,
            changed_at: None,
            returned_at: None,
            absent_count: 0,
            held_cost: None,
            relapse_count: 0,
        }
    }
}

impl NodeHistory {
    pub fn has_lost_roles(&self) -> bool {
        self.absent_count > 0
    }

    /// Whether the node may seem fast only because it has lost shards.
    pub fn is_load_suspect(&self) -> bool {
        self.held_cost.is_some()
    }

    /// Whether the node has regained shards so recently that losing any would be a relapse.
    pub fn is_relapse(&self, now: Instant, period: Duration) -> bool {
        let memory = period.saturating_mul(RELAPSE_PERIOD_COUNT);
        self.returned_at.is_some_and(|time| now - time < memory)
    }

    /// A slow core stays slow, so the factor outlasts the shards with which it was measured.
    pub fn add_work_factor(&mut self, factor: Option<f64>, elapsed: Duration, period: Duration) {
        let period_count =
            if factor.is_some() { WORK_PERIOD_COUNT } else { WORK_MEMORY_PERIOD_COUNT };
        let weight = (elapsed.div_duration_f64(period) / period_count).min(1.0);
        self.work_factor += weight * (factor.unwrap_or(1.0) - self.work_factor);
    }

    pub fn add_sample(
        &mut self,
        now: Instant,
        cost: PathCost,
        elapsed: Duration,
        period: Duration,
    ) {
        // A loss of CPU time that outlasts the shards will also show its end, and so needs no hold time.
        if self.changed_at.is_some_and(|time| now - time >= period) {
            self.held_cost
                .take_if(|held| 2.0 * (cost.cpu_factor - 1.0) >= held.get_slowdown() - 1.0);
        }
        let is_noisy = cost.cpu_factor > 1.0;
        let period_count = if is_noisy { NOISY_DECAY_PERIOD_COUNT } else { DECAY_PERIOD_COUNT };
        let weight = (elapsed.div_duration_f64(period) / period_count).min(1.0);
        self.latest_cost = cost;
        self.expected_cost = cost.select_slower(self.expected_cost.blend(cost, weight));
    }

    /// Returns whether the share has changed.
    pub fn update_share(&mut self, now: Instant, absent_count: usize, period: Duration) -> bool {
        let previous_count = mem::replace(&mut self.absent_count, absent_count);
        if absent_count > previous_count {
            let is_relapse = self.is_relapse(now, period);
            if self.returned_at.take().is_some() {
                self.relapse_count = (self.relapse_count + 1) * u32::from(is_relapse);
            }
            self.held_cost = Some(self.expected_cost);
        } else if absent_count < previous_count {
            (self.held_cost, self.returned_at) = (None, Some(now));
        } else {
            return false;
        }
        self.changed_at = Some(now);
        true
    }

    pub fn get_held_cost(
        &self,
        now: Instant,
        period: Duration,
        return_interval: Duration,
    ) -> Option<PathCost> {
        let period_count =
            MIN_HOLD_PERIOD_COUNT << self.relapse_count.min(MAX_ABSENCE_PERIOD_COUNT);
        // In a large cluster, the two plans alone can take longer than that.
        let max_time = (period.saturating_mul(MAX_ABSENCE_PERIOD_COUNT))
            .saturating_sub(return_interval.saturating_mul(2))
            .max(period.saturating_mul(MIN_HOLD_PERIOD_COUNT));
        let hold_time = period.saturating_mul(period_count).min(max_time);
        let is_held = self.changed_at.is_some_and(|time| now - time < hold_time);
        self.held_cost.filter(|_| is_held)
    }
}
