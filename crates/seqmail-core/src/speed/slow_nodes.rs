//! The reports of slow nodes, as a member of the controller keeps them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Slowness;
use crate::id::NodeId;
use crate::time::Instant;

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// At most half of the nodes are slow, so a member gets at most about 1,000 reports a second.
const REPORT_INTERVAL_PER_NODE: Duration = Duration::from_micros(500);
const REPORT_LIFETIME_INTERVALS: u32 = 4;

/// The nodes that have recently reported themselves as slow. They may have been evicted since.
#[derive(Debug, Default)]
pub struct SlowNodes {
    reports: BTreeMap<NodeId, (Slowness, Instant)>,
    version: u64,
}

impl SlowNodes {
    /// Returns `None` for a node that is about as fast as the median.
    pub fn get_slowness(&self, node_id: NodeId) -> Option<Slowness> {
        self.reports.get(&node_id).map(|(slowness, _)| *slowness)
    }

    /// Iterates in the order of ids.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, Slowness)> {
        self.reports.iter().map(|(node_id, (slowness, _))| (*node_id, *slowness))
    }

    pub fn is_empty(&self) -> bool {
        self.reports.is_empty()
    }

    /// Rises when a node is added or removed, or its slow resource changes.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub(super) fn record_report(
        &mut self,
        now: Instant,
        node_id: NodeId,
        report: Option<Slowness>,
    ) {
        let previous = match report {
            Some(slowness) => self.reports.insert(node_id, (slowness, now)),
            None => self.reports.remove(&node_id),
        };
        let is_changed = previous.map(|(it, _)| it.resource) != report.map(|it| it.resource);
        self.version += u64::from(is_changed);
    }

    pub(super) fn remove_expired_reports(&mut self, now: Instant, node_count: usize) {
        let lifetime = get_report_interval(node_count) * REPORT_LIFETIME_INTERVALS;
        let report_count = self.reports.len();
        self.reports.retain(|_, (_, received_at)| now - *received_at < lifetime);
        self.version += u64::from(self.reports.len() < report_count);
    }
}

impl FromIterator<(NodeId, Slowness)> for SlowNodes {
    fn from_iter<T: IntoIterator<Item = (NodeId, Slowness)>>(reports: T) -> Self {
        let reports = reports.into_iter().map(|(id, slowness)| (id, (slowness, Instant(0))));
        Self { reports: reports.collect(), version: 0 }
    }
}

pub(super) fn get_report_interval(node_count: usize) -> Duration {
    (REPORT_INTERVAL_PER_NODE * node_count as u32).max(MIN_REPORT_INTERVAL)
}
