//! The reports of the slower nodes, as a member of the controller keeps them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{NodeSpeed, Slowness};
use crate::format::speed::SpeedReport;
use crate::id::NodeId;
use crate::metrics::compute_quantile_speed;
use crate::time::Instant;

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// A member gets at most 400 reports a second.
const REPORT_INTERVAL_PER_NODE: Duration = Duration::from_micros(2500);
const REPORT_LIFETIME_INTERVALS: u32 = 4;
/// A probe can carry an old verdict for as long as TCP backs off.
const WITHDRAWAL_LIFETIME: Duration = Duration::from_secs(10);

/// The nodes that have recently reported. They may have been evicted since.
#[derive(Debug, Default)]
pub struct SlowNodes {
    reports: BTreeMap<NodeId, (SpeedReport, Instant)>,
    /// When each node last withdrew its verdict.
    withdrawals: BTreeMap<NodeId, Instant>,
}

impl SlowNodes {
    /// Iterates over the nodes that are slow by their own verdict, in the order of ids.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, Slowness)> {
        self.iter_reports().filter_map(|(node_id, report)| Some((node_id, report.speed.slowness?)))
    }

    /// Includes the nodes that are only a little slower than the fast ones.
    pub(crate) fn iter_reports(&self) -> impl Iterator<Item = (NodeId, &SpeedReport)> {
        self.reports.iter().map(|(node_id, (report, _))| (*node_id, report))
    }

    /// Iterates over the reports with one baseline for the CPU: the lower quartile of their own baselines.
    pub(crate) fn iter_comparable_reports(&self) -> impl Iterator<Item = (NodeId, SpeedReport)> {
        let baselines: Vec<_> = self.iter_reports().map(|(_, report)| report.baseline).collect();
        let NodeSpeed { cpu_wait_percent, stop_percent, .. } =
            compute_quantile_speed(&baselines, 4);
        self.iter_reports().map(move |(node_id, report)| {
            let baseline = NodeSpeed { cpu_wait_percent, stop_percent, ..report.baseline };
            (node_id, SpeedReport { baseline, ..*report })
        })
    }

    pub(crate) fn get_report(&self, node_id: NodeId) -> Option<&SpeedReport> {
        self.reports.get(&node_id).map(|(report, _)| report)
    }

    pub(crate) fn record_report(
        &mut self,
        now: Instant,
        node_id: NodeId,
        report: Option<SpeedReport>,
    ) {
        let previous = match report {
            Some(report) => self.reports.insert(node_id, (report, now)),
            None => self.reports.remove(&node_id),
        };
        // The verdict's report may have expired.
        let was_slow = previous.map_or(report.is_none(), |(it, _)| it.speed.slowness.is_some());
        if was_slow && report.is_none_or(|report| report.speed.slowness.is_none()) {
            self.withdrawals.insert(node_id, now);
        }
    }

    pub(super) fn record_partner_report(
        &mut self,
        now: Instant,
        node_id: NodeId,
        report: SpeedReport,
    ) {
        if !self.withdrawals.contains_key(&node_id) {
            self.reports.insert(node_id, (report, now));
        }
    }

    /// Overloaded nodes report late. Without their reports, the others would seem a slow minority.
    pub(super) fn remove_expired_reports(
        &mut self,
        now: Instant,
        node_count: usize,
        overload_time: Duration,
    ) {
        let lifetime = get_report_interval(node_count) * REPORT_LIFETIME_INTERVALS + overload_time;
        self.reports.retain(|_, (_, received_at)| now - *received_at < lifetime);
        self.withdrawals.retain(|_, received_at| now - *received_at < WITHDRAWAL_LIFETIME);
    }
}

pub(super) fn get_report_interval(node_count: usize) -> Duration {
    (REPORT_INTERVAL_PER_NODE * node_count as u32).max(MIN_REPORT_INTERVAL)
}
