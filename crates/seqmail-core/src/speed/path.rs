//! Predicts a node's *path*: the time from its first input of a round until its output has arrived.
//! A step takes as long as the longest path. The unit is that of a fast node with its own shards.

use std::time::Duration;

use super::verdict::MIN_ADDED_RETRANSMISSION_PERCENT;
use super::{NodeSpeed, SlowResource};
use crate::format::speed::SpeedReport;

/// A shorter round counts as this long, so that the noise in short latencies moves nothing.
const MIN_ROUND_TIME: Duration = Duration::from_millis(100);
/// The same with a verdict on the network. Probes see only a part of the queue of a round's frames.
const MIN_CONFIRMED_ROUND_TIME: Duration = Duration::from_millis(15);
/// A round waits for so many writes, and round trips or wake-ups.
const ROUND_WRITE_COUNT: u32 = 4;
const ROUND_HOP_COUNT: u32 = 5;
/// More shards add this much to a latency, so counting it would make each receiver look slow in turn.
const MAX_LOAD_DELAY: Duration = Duration::from_millis(5);
/// On 200 machines, 20% of loss on one added about 400 ms to a step.
const DELAY_PER_LOSS_PERCENT: Duration = Duration::from_millis(20);
/// The share of a path that is the work of the backup and the witness.
const REPLICA_SHARE: f64 = 0.25;
/// A node whose path is longer by less counts as fast.
const MIN_EXCESS: f64 = 0.1;

/// A node's work also takes longer with busier shards, which would slow down any other node too. So it counts
/// only up to this power of the slowdown by its stops, and up to this multiple of its predicted slowdown.
const MAX_STOP_EXPONENT: i32 = 10;
const MAX_WORK_FACTOR: f64 = 3.0;

/// Returns the work time of a fast node: the lower quartile of `samples`, without their lost CPU time.
pub(crate) fn compute_fast_work_time<'a>(
    samples: impl Iterator<Item = &'a (SpeedReport, PathCost)>,
) -> Option<Duration> {
    let times = samples.filter_map(|(it, cost)| Some(it.work_time?.div_f64(cost.cpu_factor)));
    let mut times: Vec<_> = times.filter(|time| !time.is_zero()).collect();
    times.sort_unstable();
    times.get(times.len() / 4).copied()
}

/// Whether the planner needs `report`. The controller compares CPU losses across the whole cluster, since
/// on busy hosts even the fast quarter of a node's partners can be slow.
pub(crate) fn is_worth_reporting(report: &SpeedReport) -> bool {
    let baseline = NodeSpeed { cpu_wait_percent: 0, stop_percent: 0, ..report.baseline };
    PathCost::from_report(&SpeedReport { baseline, ..*report }, MIN_ROUND_TIME) != PathCost::FAST
}

/// How much slower than a fast node a node is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct PathCost {
    /// Multiplies the time of all work.
    pub cpu_factor: f64,
    /// Added to the path, however few shards the node has.
    pub delay: f64,
    pub resource: SlowResource,
}

impl PathCost {
    pub const FAST: Self = Self { cpu_factor: 1.0, delay: 0.0, resource: SlowResource::Cpu };

    /// `round_time` is the path of a fast node.
    pub fn from_report(report: &SpeedReport, round_time: Duration) -> Self {
        let SpeedReport { speed, baseline, .. } = report;
        let is_link_slow = speed.slowness.is_some_and(|it| it.resource == SlowResource::Network);
        let is_confirmed = is_link_slow && !round_time.is_zero();
        let round_time =
            round_time.max(if is_confirmed { MIN_CONFIRMED_ROUND_TIME } else { MIN_ROUND_TIME });
        // Among machines that all wait for most of the time, the ratio of what remains is noise.
        let [own_percent, fast_percent] = speed.compare_cpu_losses(baseline);
        let added_percent = own_percent.saturating_sub(fast_percent);
        let cpu_factor = 100.0 / f64::from(100 - added_percent.min(99));
        // A stop also delays the write or the probe that it interrupts, so only the largest counts.
        let (delay, resource) = [
            (speed.wake_delay, baseline.wake_delay, ROUND_HOP_COUNT, SlowResource::Cpu),
            (speed.write_latency, baseline.write_latency, ROUND_WRITE_COUNT, SlowResource::Disk),
            (speed.round_trip, baseline.round_trip, ROUND_HOP_COUNT, SlowResource::Network),
        ]
        .map(|(own, fast, count, resource)| {
            // A write or a probe includes waits for a core, which `cpu_factor` counts already.
            let counted_share = if resource == SlowResource::Cpu { 0.0 } else { cpu_factor - 1.0 };
            let is_verdict = is_link_slow && resource == SlowResource::Network;
            let delay = own.saturating_sub(fast + MAX_LOAD_DELAY * u32::from(!is_verdict)) * count;
            (delay.saturating_sub(round_time.mul_f64(counted_share)), resource)
        })
        .into_iter()
        .fold((Duration::ZERO, SlowResource::Cpu), Ord::max);
        let loss_percent =
            speed.retransmission_percent.saturating_sub(baseline.retransmission_percent);
        let loss_delay = Some(u32::from(loss_percent))
            .filter(|percent| *percent >= MIN_ADDED_RETRANSMISSION_PERCENT)
            .map_or(Duration::ZERO, |percent| DELAY_PER_LOSS_PERCENT * percent);
        let (delay, resource) = (delay, resource).max((loss_delay, SlowResource::Network));
        let delay = delay.div_duration_f64(round_time);
        let largest = if delay > cpu_factor - 1.0 { resource } else { SlowResource::Cpu };
        let resource = speed.slowness.map_or(largest, |slowness| slowness.resource);
        let cost = Self { cpu_factor, delay, resource };
        if cost.get_slowdown() < 1.0 + MIN_EXCESS { Self::FAST } else { cost }
    }

    /// Returns how many times longer the node's work has taken than `fast_work_time` and this cost predict.
    pub fn compute_work_factor(
        self,
        report: &SpeedReport,
        fast_work_time: Duration,
    ) -> Option<f64> {
        let slowdown = report.work_time?.div_duration_f64(fast_work_time) - self.delay;
        let stop_factor = 100.0 / f64::from(100 - report.speed.stop_percent.min(99));
        let limit = (stop_factor.powi(MAX_STOP_EXPONENT) / self.cpu_factor).min(MAX_WORK_FACTOR);
        Some((slowdown / self.cpu_factor).min(limit).max(1.0))
    }

    pub fn apply_work_factor(self, work_factor: f64) -> Self {
        let cost = Self { cpu_factor: self.cpu_factor * work_factor, ..self };
        if cost.get_slowdown() < 1.0 + MIN_EXCESS { self } else { cost }
    }

    /// Returns the path with the node's own shards.
    pub fn get_slowdown(self) -> f64 {
        self.cpu_factor + self.delay
    }

    /// `load` is 1 for the node's own shards, and `fixed_share` of the path does not depend on it.
    pub fn predict_path(self, load: f64, fixed_share: f64) -> f64 {
        match load > 0.0 {
            true => self.cpu_factor * (fixed_share + (1.0 - fixed_share) * load) + self.delay,
            false => 0.0,
        }
    }

    /// Returns the path of a fast node whose backup or witness this node is.
    pub fn predict_partner_path(self) -> f64 {
        1.0 + REPLICA_SHARE * (self.cpu_factor - 1.0) + self.delay
    }

    /// Returns the mean in which `other` has `weight`, with the resource of `self`.
    pub fn blend(self, other: Self, weight: f64) -> Self {
        let cpu_factor = self.cpu_factor + weight * (other.cpu_factor - self.cpu_factor);
        let cost =
            Self { cpu_factor, delay: self.delay + weight * (other.delay - self.delay), ..self };
        if cost.get_slowdown() < 1.0 + MIN_EXCESS { other } else { cost }
    }

    pub fn select_slower(self, other: Self) -> Self {
        if other.get_slowdown() > self.get_slowdown() { other } else { self }
    }
}
