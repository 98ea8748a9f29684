//! Turns failure reports into evictions, so that one node's bad view or overload cannot cascade.

use std::collections::{BTreeMap, BTreeSet};

use crate::config::NodeConfig;
use crate::failure_detector::find_partners;
use crate::format::peer::ControlReport;
use crate::id::NodeId;
use crate::placement::Table;
use crate::time::Instant;

/// A minority's report must last this many failure timeouts. Its reporter has then redialed the
/// link, which has time to answer if it was only congested.
const BAD_LINK_TIMEOUT_FACTOR: u32 = 4;

#[derive(Default)]
pub(super) struct Evictions {
    /// Since when each (suspect, reporter) has been reported without a break.
    suspected_since: BTreeMap<(NodeId, NodeId), Instant>,
    /// Limits evictions of nodes that may still be running.
    next_limited_eviction_at: Instant,
}

/// What the next table must do about the reported failures.
#[derive(Default)]
pub(super) struct EvictionDecision {
    pub evicted: BTreeSet<NodeId>,
    /// Each (reporter, suspect) whose link has failed while the suspect cannot be evicted.
    pub bad_links: BTreeSet<(NodeId, NodeId)>,
}

impl Evictions {
    /// A suspect that most of its partners' machines report, and that sends no reports itself, is
    /// evicted at once. Other evictions happen one at a time. A lasting report from a minority
    /// means a bad link, and evicting one of its ends lets the other's traffic move on.
    pub fn evaluate_reports(
        &mut self,
        now: Instant,
        config: &NodeConfig,
        table: &Table,
        reports: &[&ControlReport],
    ) -> EvictionDecision {
        let reporters = collect_reporters(table, reports);
        self.suspected_since.retain(|(suspect, reporter), _| {
            reporters.get(suspect).is_some_and(|reporters| reporters.contains(reporter))
        });
        let partners = find_partners(table, reporters.keys().copied());
        let admitted = reports.iter().filter(|report| is_admitted(table, report));
        let reporting: BTreeSet<_> = admitted.map(|report| report.node_id).collect();
        let EvictionDecision { mut evicted, mut bad_links } = EvictionDecision::default();
        let mut candidates = Vec::new();
        for (&suspect, reporters) in &reporters {
            let since = reporters.iter().fold(now, |since, reporter| {
                since.min(*self.suspected_since.entry((suspect, *reporter)).or_insert(now))
            });
            let is_confirmed = is_majority(table, reporters, &partners[&suspect]);
            let is_reporting = reporting.contains(&suspect);
            // A suspect that cannot reach the leader needs some time to be heard through another member.
            let may_be_running = is_reporting || now - since < config.timeouts.failure * 5;
            if is_confirmed && !is_reporting {
                evicted.insert(suspect);
            } else if !is_confirmed && now - since < config.timeouts.failure {
                continue;
            } else if !is_confirmed && may_be_running && is_last_replica(table, suspect) {
                bad_links.extend(reporters.iter().map(|reporter| (*reporter, suspect)));
            } else if is_confirmed
                || now - since >= config.timeouts.failure * BAD_LINK_TIMEOUT_FACTOR
            {
                candidates.push((
                    count_machines(table, reporters),
                    !is_reporting,
                    suspect != config.node_id,
                    suspect,
                ));
            }
        }
        if evicted.is_empty()
            && now >= self.next_limited_eviction_at
            && let Some((.., suspect)) = candidates.into_iter().max()
        {
            self.next_limited_eviction_at = now + config.timeouts.failure;
            evicted.insert(suspect);
        }
        for suspect in &evicted {
            let (address, reporter_count) =
                (&table.members[suspect].address, reporters[suspect].len());
            let is_reporting = reporting.contains(suspect);
            tracing::info!(address, reporter_count, is_reporting, "evicting a node");
        }
        EvictionDecision { evicted, bad_links }
    }
}

/// Whether the report is from the run of the node that the table lists as up.
pub(super) fn is_admitted(table: &Table, report: &ControlReport) -> bool {
    table
        .members
        .get(&report.node_id)
        .is_some_and(|member| member.is_up && member.incarnation == report.incarnation)
}

/// Returns the nodes that report each member.
fn collect_reporters(
    table: &Table,
    reports: &[&ControlReport],
) -> BTreeMap<NodeId, BTreeSet<NodeId>> {
    let mut reporters = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for report in reports.iter().filter(|report| is_admitted(table, report)) {
        for (suspect, join_version) in &report.suspects {
            if table
                .members
                .get(suspect)
                .is_some_and(|member| member.is_up && member.join_version == *join_version)
            {
                reporters.entry(*suspect).or_default().insert(report.node_id);
            }
        }
    }
    reporters
}

/// Whether most machines of `partners`, or of the whole cluster, are among `reporters`. In a large
/// cluster, a few slow machines that are not partners would otherwise outnumber those that are.
fn is_majority(table: &Table, reporters: &BTreeSet<NodeId>, partners: &BTreeSet<NodeId>) -> bool {
    let up = table.members.iter().filter(|(_, member)| member.is_up).map(|(node_id, _)| node_id);
    let partner_count = count_machines(table, partners);
    let reporter_count = count_machines(table, reporters);
    count_machines(table, reporters.intersection(partners)) * 2 > partner_count
        || (reporter_count * 2 > partner_count && reporter_count * 2 >= count_machines(table, up))
}

fn count_machines<'a>(table: &Table, node_ids: impl IntoIterator<Item = &'a NodeId>) -> usize {
    let machines = node_ids.into_iter().map(|node_id| &table.members[node_id].machine);
    machines.collect::<BTreeSet<_>>().len()
}

/// Whether evicting `node_id` would leave a shard without a complete replica that is up.
fn is_last_replica(table: &Table, node_id: NodeId) -> bool {
    table.assignments.iter().any(|assignment| {
        assignment.primary == Some(node_id)
            && assignment.complete.iter().all(|id| *id == node_id || !table.is_up(*id))
    })
}
