//! Measures for how long the moves of a plan stop the steps.

use std::time::Duration;

use crate::placement::{ShardHealth, Table};
use crate::time::Instant;

/// A batch is over once every shard has been redundant for this long, which is the window of a node's figures.
const SETTLING_TIME: Duration = Duration::from_secs(2);
/// A batch counts as over after this many periods, even if a copy never ends.
const MAX_PERIOD_COUNT: u32 = 2;
/// A plan restarts copies, whose traffic can cause the next plan. So after two in a row that have not let them
/// end, the next waits this long for them, and twice as long each further time, up to the maximum.
const MIN_COPY_WAIT: Duration = Duration::from_secs(1);
const MAX_COPY_WAIT: Duration = Duration::from_secs(32);

#[derive(Default)]
pub(super) struct BatchCost {
    started_at: Option<Instant>,
    /// When the batch last had an unfinished shard. `None` while it has one.
    finished_at: Option<Instant>,
    paused_since: Option<Instant>,
    pause_time: Duration,
    pause_count: u32,
    /// The plans since every shard last had its copies.
    unfinished_plan_count: u32,
}

impl BatchCost {
    pub fn handle_table(
        &mut self,
        now: Instant,
        table: &Table,
        is_new_plan: bool,
        period: Duration,
    ) {
        let has_health = |health| table.assignments.iter().any(|it| it.get_health() == health);
        let is_finished =
            !has_health(ShardHealth::Recovering) && !has_health(ShardHealth::Repairing);
        if is_new_plan {
            let unfinished_plan_count = self.unfinished_plan_count + 1;
            *self = Self { started_at: Some(now), unfinished_plan_count, ..Self::default() };
        }
        self.unfinished_plan_count *= u32::from(!is_finished);
        // A pause that has begun counts however long it is.
        if self.get_running_since(now, period).is_none() && self.paused_since.is_none() {
            return;
        }
        if has_health(ShardHealth::Recovering) {
            self.paused_since.get_or_insert(now);
        } else if let Some(since) = self.paused_since.take() {
            (self.pause_time, self.pause_count) =
                (self.pause_time + (now - since), self.pause_count + 1);
        }
        self.finished_at = is_finished.then(|| self.finished_at.unwrap_or(now));
    }

    /// Returns the cost of the last batch. Each pause also repeats or splits a round.
    pub fn estimate(&self, round_time: Duration) -> Duration {
        self.pause_time + round_time * self.pause_count.max(1)
    }

    /// Returns the mean cost of the last batch's pauses.
    pub fn estimate_pause(&self, round_time: Duration) -> Duration {
        self.estimate(round_time) / self.pause_count.max(1)
    }

    /// Whether the nodes' figures are from after the last plan. Its copies may take much longer.
    pub fn is_plan_measured(&self, now: Instant) -> bool {
        self.get_age(now) >= SETTLING_TIME
    }

    pub fn is_waiting_for_copies(&self, now: Instant) -> bool {
        self.unfinished_plan_count.checked_sub(2).is_some_and(|count| {
            self.get_age(now) < MAX_COPY_WAIT.min(MIN_COPY_WAIT * 2_u32.saturating_pow(count))
        })
    }

    fn get_age(&self, now: Instant) -> Duration {
        self.started_at.map_or(Duration::MAX, |time| now - time)
    }

    /// Returns the time of the last plan, while its moves affect the nodes' figures.
    pub fn get_running_since(&self, now: Instant, period: Duration) -> Option<Instant> {
        let is_over = self.get_age(now) >= period.saturating_mul(MAX_PERIOD_COUNT)
            || self.finished_at.is_some_and(|time| now - time >= SETTLING_TIME);
        self.started_at.filter(|_| !is_over)
    }
}
