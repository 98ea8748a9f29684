//! Turns failure reports into evictions, so that one node's bad view or overload cannot cascade.

use std::collections::{BTreeMap, BTreeSet};

use crate::config::NodeConfig;
use crate::failure_detector::find_partners;
use crate::format::peer::ControlReport;
use crate::id::NodeId;
use crate::placement::Table;
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Evictions {
    /// Since when each suspect has been reported without a break.
    suspected_since: BTreeMap<NodeId, Instant>,
    /// Limits evictions of nodes that may still be running.
    next_doubtful_eviction_at: Instant,
}

/// What the next table must do about the reported failures.
#[derive(Default)]
pub(super) struct Verdict {
    pub evicted: BTreeSet<NodeId>,
    /// Each (reporter, suspect) whose link has failed while the suspect cannot be evicted.
    pub bad_links: BTreeSet<(NodeId, NodeId)>,
}

impl Evictions {
    /// A suspect that most of its partners' machines report, and that sends no reports itself, is
    /// evicted at once. Other evictions happen one at a time. A lasting report from a minority
    /// means a bad link, and evicting one of its ends lets the other's traffic move on.
    pub fn judge_reports(
        &mut self,
        now: Instant,
        config: &NodeConfig,
        table: &Table,
        reports: &[&ControlReport],
    ) -> Verdict {
        let accusers = count_accusers(table, reports);
        self.suspected_since.retain(|suspect, _| accusers.contains_key(suspect));
        let partners = find_partners(table, accusers.keys().copied());
        let admitted = reports.iter().filter(|report| is_admitted(table, report));
        let reporting: BTreeSet<_> = admitted.map(|report| report.node_id).collect();
        let Verdict { mut evicted, mut bad_links } = Verdict::default();
        let mut doubtful = Vec::new();
        for (&suspect, &accuser_count) in &accusers {
            let since = *self.suspected_since.entry(suspect).or_insert(now);
            let partners = &partners[&suspect];
            let machines: BTreeSet<_> =
                partners.iter().map(|partner| &table.members[partner].machine).collect();
            let is_confirmed = accuser_count * 2 > machines.len();
            let is_reporting = reporting.contains(&suspect);
            // A suspect that cannot reach the leader needs some time to be heard through another member.
            let may_be_running = is_reporting || now - since < config.timeouts.failure * 5;
            if is_confirmed && !is_reporting {
                evicted.insert(suspect);
            } else if !is_confirmed && now - since < config.timeouts.failure {
                continue;
            } else if !is_confirmed && may_be_running && is_last_replica(table, suspect) {
                let is_accuser =
                    |report: &&&ControlReport| report.suspects.iter().any(|(id, _)| *id == suspect);
                bad_links.extend(
                    reports.iter().filter(is_accuser).map(|report| (report.node_id, suspect)),
                );
            } else {
                doubtful.push((accuser_count, !is_reporting, suspect != config.node_id, suspect));
            }
        }
        if evicted.is_empty()
            && now >= self.next_doubtful_eviction_at
            && let Some((.., suspect)) = doubtful.into_iter().max()
        {
            self.next_doubtful_eviction_at = now + config.timeouts.failure;
            evicted.insert(suspect);
        }
        Verdict { evicted, bad_links }
    }
}

/// Whether the report is from the run of the node that the table lists as up.
pub(super) fn is_admitted(table: &Table, report: &ControlReport) -> bool {
    table
        .members
        .get(&report.node_id)
        .is_some_and(|member| member.is_up && member.incarnation == report.incarnation)
}

/// Returns the number of machines that report each member.
fn count_accusers(table: &Table, reports: &[&ControlReport]) -> BTreeMap<NodeId, usize> {
    let mut machines = BTreeMap::<NodeId, BTreeSet<&str>>::new();
    for report in reports.iter().filter(|report| is_admitted(table, report)) {
        for (suspect, join_version) in &report.suspects {
            if table
                .members
                .get(suspect)
                .is_some_and(|member| member.is_up && member.join_version == *join_version)
            {
                machines
                    .entry(*suspect)
                    .or_default()
                    .insert(&table.members[&report.node_id].machine);
            }
        }
    }
    machines.into_iter().map(|(suspect, machines)| (suspect, machines.len())).collect()
}

/// Whether evicting `node_id` would leave a shard without a complete replica that is up.
fn is_last_replica(table: &Table, node_id: NodeId) -> bool {
    table.assignments.iter().any(|assignment| {
        assignment.primary == Some(node_id)
            && assignment.complete.iter().all(|id| *id == node_id || !table.is_up(*id))
    })
}
