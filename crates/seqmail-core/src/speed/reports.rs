//! The reports of the slower nodes, as a member of the controller keeps them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Slowness;
use crate::format::speed::SpeedReport;
use crate::id::NodeId;
use crate::time::Instant;

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// At most three quarters of the nodes report, so a member gets at most 1,500 reports a second.
const REPORT_INTERVAL_PER_NODE: Duration = Duration::from_micros(500);
const REPORT_LIFETIME_INTERVALS: u32 = 4;

/// The nodes that have recently reported. They may have been evicted since.
#[derive(Debug, Default)]
pub struct SlowNodes {
    reports: BTreeMap<NodeId, (SpeedReport, Instant)>,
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

    pub(crate) fn get_report(&self, node_id: NodeId) -> Option<&SpeedReport> {
        self.reports.get(&node_id).map(|(report, _)| report)
    }

    pub(crate) fn record_report(
        &mut self,
        now: Instant,
        node_id: NodeId,
        report: Option<SpeedReport>,
    ) {
        match report {
            Some(report) => self.reports.insert(node_id, (report, now)),
            None => self.reports.remove(&node_id),
        };
    }

    pub(super) fn remove_expired_reports(&mut self, now: Instant, node_count: usize) {
        let lifetime = get_report_interval(node_count) * REPORT_LIFETIME_INTERVALS;
        self.reports.retain(|_, (_, received_at)| now - *received_at < lifetime);
    }
}

pub(super) fn get_report_interval(node_count: usize) -> Duration {
    (REPORT_INTERVAL_PER_NODE * node_count as u32).max(MIN_REPORT_INTERVAL)
}
