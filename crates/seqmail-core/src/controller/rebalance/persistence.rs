//! Decides which slow nodes count: a minority that stays slow.
//!
//! A node's figures follow the phase of a slow step, and the start of a model dials every link. While
//! the whole cluster is overloaded, they show mostly who has waited for a core, and a move adds load.

use std::collections::BTreeMap;
use std::time::Duration;

use super::speed_planner::SpeedInput;
use crate::format::speed::SpeedReport;
use crate::id::NodeId;
use crate::metrics::{NodeSpeed, compute_median_speed};
use crate::speed::{PathCost, find_slowness};
use crate::time::Instant;

/// A node must be slow for this many steps, or for a period.
const MIN_STEP_COUNT: u64 = 3;
/// Under overload it needs a verdict for those steps and for this many periods, or for the most.
const OVERLOAD_PERIOD_COUNTS: [u32; 2] = [2, 12];
/// Figures that cover many steps do not follow their phase, so a verdict for this many is enough too,
/// if it has lasted for this fraction of a period.
const OVERLOAD_STEP_COUNT: u64 = 16;
const OVERLOAD_PERIOD_DIVISOR: u32 = 5;
/// The cluster is overloaded while most nodes lose this share of their CPU time,
const OVERLOAD_WAIT_PERCENT: u8 = 50;
/// or most nodes' latencies add this multiple of a fast node's path.
const OVERLOAD_DELAY: f64 = 3.0;
/// When all nodes slow down at once, their figures rise at different times. So none counts while the
/// median's loss of CPU time has risen by this much within this many samples.
const ONSET_WAIT_PERCENT: u8 = 25;
const ONSET_SAMPLE_COUNT: usize = 6;

#[derive(Default)]
pub(super) struct Persistence {
    /// When each slow node has become slow, as an entry of `samples`. Its figures lag by two samples or more.
    slow_since: BTreeMap<NodeId, (Instant, u64)>,
    /// The time and the step count of the last sample, and of the one before.
    samples: [(Instant, u64); 2],
    overloaded_until: Instant,
    /// Newest first.
    median_wait_percents: [u8; ONSET_SAMPLE_COUNT],
}

impl Persistence {
    /// Starts a sample with the `reports` of some of `node_count` nodes.
    pub fn record_sample(
        &mut self,
        now: Instant,
        reports: &BTreeMap<NodeId, (SpeedReport, PathCost)>,
        node_count: usize,
        input: &SpeedInput,
        period: Duration,
    ) {
        let sample = (now, input.step_count.unwrap_or_default());
        if self.samples[0].0 == Instant(0) {
            self.samples = [sample; 2];
        }
        let is_late = |(report, cost): &&(SpeedReport, PathCost)| {
            report.speed.cpu_wait_percent >= OVERLOAD_WAIT_PERCENT || cost.delay >= OVERLOAD_DELAY
        };
        // The first reports of an overload are a minority.
        if input.is_starved || reports.values().filter(is_late).count() * 2 > node_count {
            // The fast steps before it show nothing.
            if now >= self.overloaded_until {
                (self.slow_since, self.samples) = (BTreeMap::new(), [sample; 2]);
            }
            self.overloaded_until = now + period;
        }
        let mut percents: Vec<_> =
            reports.values().map(|(it, _)| it.speed.cpu_wait_percent).collect();
        percents.sort_unstable();
        self.median_wait_percents.rotate_right(1);
        self.median_wait_percents[0] = percents.into_iter().nth_back(node_count / 2).unwrap_or(0);
        // Under overload every node reports, and what one has heard of its partners may be from before.
        let median = compute_median_speed(reports.values().map(|(report, _)| report.speed));
        let is_outlier = |speed: &NodeSpeed| {
            speed.slowness.and_then(|it| find_slowness(speed, &median, Some(it.resource))).is_some()
        };
        let slow = reports.iter().filter(|(_, (report, cost))| {
            *cost != PathCost::FAST && (now >= self.overloaded_until || is_outlier(&report.speed))
        });
        self.slow_since = slow
            .map(|(id, _)| (*id, self.slow_since.get(id).copied().unwrap_or(self.samples[1])))
            .collect();
        self.samples = [sample, self.samples[0]];
    }

    pub fn is_cluster_overloaded(&self) -> bool {
        self.samples[0].0 < self.overloaded_until
    }

    /// Whether the node's cost in the last sample counts.
    pub fn is_confirmed(&self, node_id: NodeId, has_steps: bool, period: Duration) -> bool {
        let Some(&(since, first_count)) = self.slow_since.get(&node_id) else { return false };
        let latest_percent = self.median_wait_percents[0];
        if self
            .median_wait_percents
            .iter()
            .any(|it| latest_percent.saturating_sub(*it) >= ONSET_WAIT_PERCENT)
        {
            return false;
        }
        let (now, step_count) = self.samples[0];
        let has_lasted = |period_count| now - since >= period.saturating_mul(period_count);
        let has_enough_steps = !has_steps || step_count >= first_count + MIN_STEP_COUNT;
        let [min_count, max_count] =
            if self.is_cluster_overloaded() { OVERLOAD_PERIOD_COUNTS } else { [0, 1] };
        (has_enough_steps && has_lasted(min_count))
            || has_lasted(max_count)
            || (step_count >= first_count + OVERLOAD_STEP_COUNT
                && now - since >= period / OVERLOAD_PERIOD_DIVISOR)
    }
}
