//! Turns failure reports into evictions, so that one node's bad view or overload cannot cascade.
//!
//! The nodes of a machine share its network link. A cut stops all their connections to another
//! machine, while congestion stalls a few at a time. One that stalls alone is blocked.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::consensus::StateMachine;
use crate::failure_detector::{CONGESTION_TIMEOUT_FACTOR, find_partners};
use crate::format::peer::ControlReport;
use crate::id::NodeId;
use crate::placement::Table;
use crate::time::Instant;

/// A minority's report must last this many failure timeouts. Its reporter has then redialed the
/// link, which has time to answer if it was only congested.
const BAD_LINK_TIMEOUT_FACTOR: u32 = 4;

/// The leader hears a node whose link has made progress within this fraction of the failure timeout.
const HEARD_DIVISOR: u32 = 4;

#[derive(Default)]
pub(super) struct Evictions {
    /// Since when each (suspect, reporter) has been reported without a break.
    suspected_since: BTreeMap<(NodeId, NodeId), Instant>,
    /// When each machine last had several reported connections, if that was recently.
    congested_at: BTreeMap<String, Instant>,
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

/// What the leader itself observes.
pub(super) struct LeaderView<'a> {
    pub node_id: NodeId,
    pub is_disk_hung: bool,
    /// Returns the last sign of life on its link to a node.
    pub get_last_progress: &'a dyn Fn(NodeId) -> Option<Instant>,
}

/// The current reports, by suspect.
struct Suspicions<'a> {
    table: &'a Table,
    reporters: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// The nodes that have sent a report, and so are running.
    reporting: BTreeSet<NodeId>,
    /// The nodes that are up on each machine with a suspect.
    machine_nodes: BTreeMap<&'a str, Vec<NodeId>>,
    /// Has an entry for each of `machine_nodes`.
    partners: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// The suspects of several machines that send no report, and that the leader does not hear either.
    silent: BTreeSet<NodeId>,
}

impl Evictions {
    /// A suspect that most of its partners' machines report, and that sends no reports itself, is
    /// evicted at once. Other evictions happen one machine at a time. A lasting report from a minority
    /// means a bad link, and evicting one of its ends lets the other's traffic move on. That is the
    /// suspect, unless the reporter has more bad links, or only it is known to be slow.
    pub fn evaluate_reports(
        &mut self,
        now: Instant,
        leader: &LeaderView<'_>,
        failure_timeout: Duration,
        table: &Table,
        reports: &[&ControlReport],
    ) -> EvictionDecision {
        self.record_congestion(now, failure_timeout * CONGESTION_TIMEOUT_FACTOR, table, reports);
        let is_congested = |id: NodeId| self.congested_at.contains_key(&table.members[&id].machine);
        let is_heard = |id| {
            let last_progress_at = (leader.get_last_progress)(id);
            id == leader.node_id
                || last_progress_at.is_some_and(|time| now - time < failure_timeout / HEARD_DIVISOR)
        };
        let suspicions = Suspicions::new(table, reports, is_congested, is_heard);
        let Suspicions { reporters, reporting, .. } = &suspicions;
        self.suspected_since
            .retain(|(suspect, reporter), _| suspicions.is_reported(*suspect, *reporter));
        let EvictionDecision { mut evicted, mut bad_links } = EvictionDecision::default();
        let reported_links = LazyCell::new(|| suspicions.collect_reported_links());
        let (mut candidates, mut unreachable) = (Vec::new(), Vec::new());
        for (&suspect, reporters) in reporters {
            let since = reporters.iter().fold(now, |since, reporter| {
                since.min(*self.suspected_since.entry((suspect, *reporter)).or_insert(now))
            });
            let has_majority = suspicions.has_majority(suspect, |_| true);
            let is_reporting = reporting.contains(&suspect);
            let machine_count = count_machines(table, reporters);
            let get_since = |reporter| self.suspected_since[&(suspect, reporter)];
            let is_cut = |reporter: &NodeId| suspicions.is_link_cut(suspect, *reporter);
            let cut_since = reporters.iter().copied().filter(is_cut).map(get_since).min();
            // Against a running node, one machine shows only a bad link, and links that partly work
            // may show only congestion.
            let is_running = is_reporting || (suspect == leader.node_id && !leader.is_disk_hung);
            let is_confirmed =
                has_majority && (!is_running || (machine_count > 1 && cut_since.is_some()));
            if is_confirmed && !is_reporting {
                evicted.insert(suspect);
                continue;
            }
            // A suspect that cannot reach the leader needs some time to be heard through another member.
            let may_be_running = is_reporting || now - since < failure_timeout * 5;
            if !is_confirmed && may_be_running && is_last_replica(table, suspect) {
                if now - since >= failure_timeout {
                    bad_links.extend(reporters.iter().map(|reporter| (*reporter, suspect)));
                }
                continue;
            }
            // Both ends of a cut within one machine would have no suspect left, and join again.
            let is_remote_cut = |id: &NodeId| is_cut(id) && !table.is_same_machine(*id, suspect);
            unreachable.extend(reporters.iter().any(is_remote_cut).then_some(suspect));
            let has_lasted = |since, factor| now - since >= failure_timeout * factor;
            let is_lasting = |reporter| has_lasted(get_since(reporter), BAD_LINK_TIMEOUT_FACTOR);
            let is_blocked = |&reporter: &NodeId| {
                is_lasting(reporter) && !is_congested(reporter) && !is_congested(suspect)
            };
            if is_confirmed
                || reporters.iter().any(is_blocked)
                || (has_majority && suspicions.has_majority(suspect, is_lasting))
                || cut_since.is_some_and(|since| has_lasted(since, BAD_LINK_TIMEOUT_FACTOR))
                || has_lasted(since, CONGESTION_TIMEOUT_FACTOR)
            {
                let is_remote = |id: &NodeId| !table.is_same_machine(*id, leader.node_id);
                // The node behind an overloaded link is often the only end that reports it.
                let rank_end = |id: &NodeId| {
                    let member = &table.members[id];
                    let link_count = reported_links[member.machine.as_str()].len();
                    (link_count, member.relief.is_some(), is_congested(*id))
                };
                let faulty_reporter = (reporters.iter().copied())
                    .filter(|id| machine_count == 1 && !has_majority && is_remote(id))
                    .filter(|id| rank_end(id) > rank_end(&suspect) && !is_last_replica(table, *id))
                    .max_by_key(rank_end);
                let end = faulty_reporter.unwrap_or(suspect);
                candidates.push((machine_count, !reporting.contains(&end), is_remote(&end), end));
            }
        }
        if evicted.is_empty()
            && now >= self.next_limited_eviction_at
            && let Some((.., suspect)) = candidates.into_iter().max()
        {
            self.next_limited_eviction_at = now + failure_timeout;
            unreachable.retain(|other| table.is_same_machine(*other, suspect));
            evicted.extend(unreachable.into_iter().chain([suspect]));
        }
        for suspect in &evicted {
            let address = &table.members[suspect].address;
            let reporter_count = reporters.get(suspect).map_or(0, BTreeSet::len);
            let is_reporting = reporting.contains(suspect);
            tracing::info!(address, reporter_count, is_reporting, "evicting a node");
        }
        EvictionDecision { evicted, bad_links }
    }

    fn record_congestion(
        &mut self,
        now: Instant,
        max_age: Duration,
        table: &Table,
        reports: &[&ControlReport],
    ) {
        self.congested_at.retain(|_, time| now - *time < max_age);
        let mut first_connections = BTreeMap::new();
        for (suspect, reporters) in collect_reporters(table, reports, |_| false) {
            for connection in reporters.iter().map(|&id| [suspect.min(id), suspect.max(id)]) {
                for machine in connection.map(|id| &table.members[&id].machine) {
                    if *first_connections.entry(machine).or_insert(connection) != connection {
                        self.congested_at.insert(machine.clone(), now);
                    }
                }
            }
        }
    }
}

impl<'a> Suspicions<'a> {
    fn new(
        table: &'a Table,
        reports: &[&ControlReport],
        is_congested: impl Fn(NodeId) -> bool,
        is_heard: impl Fn(NodeId) -> bool,
    ) -> Self {
        let reporters = collect_reporters(table, reports, is_congested);
        let admitted = reports.iter().filter(|report| is_admitted(table, report));
        let reporting: BTreeSet<_> = admitted.map(|report| report.node_id).collect();
        let is_silent = |id: &NodeId| {
            !reporting.contains(id) && !is_heard(*id) && count_machines(table, &reporters[id]) > 1
        };
        let silent = reporters.keys().copied().filter(is_silent).collect();
        let mut machine_nodes: BTreeMap<_, _> =
            reporters.keys().map(|id| (table.members[id].machine.as_str(), Vec::new())).collect();
        for (node_id, member) in table.members.iter().filter(|(_, member)| member.is_up) {
            machine_nodes.entry(&member.machine).and_modify(|nodes| nodes.push(*node_id));
        }
        let partners = find_partners(table, machine_nodes.values().flatten().copied());
        Self { table, reporters, reporting, machine_nodes, partners, silent }
    }

    fn is_reported(&self, suspect: NodeId, reporter: NodeId) -> bool {
        self.reporters.get(&suspect).is_some_and(|reporters| reporters.contains(&reporter))
    }

    /// Returns for each machine those with which it has a reported connection, in either direction.
    fn collect_reported_links(&self) -> BTreeMap<&'a str, BTreeSet<&'a str>> {
        let get_machine = |node_id| self.table.members[node_id].machine.as_str();
        let mut links = BTreeMap::<_, BTreeSet<_>>::new();
        for (suspect, reporters) in &self.reporters {
            for reporter in reporters {
                links.entry(get_machine(suspect)).or_default().insert(get_machine(reporter));
                links.entry(get_machine(reporter)).or_default().insert(get_machine(suspect));
            }
        }
        links
    }

    /// A machine counts against `suspect` only if most of its running nodes that monitor it do.
    fn has_majority(&self, suspect: NodeId, is_counted: impl Fn(NodeId) -> bool) -> bool {
        let mut reporters = self.reporters[&suspect].clone();
        reporters.retain(|reporter| is_counted(*reporter));
        let get_machine = |node_id: &NodeId| &self.table.members[node_id].machine;
        let mut margins = BTreeMap::<_, i32>::new();
        for partner in &self.partners[&suspect] {
            if self.reporting.contains(partner) || !self.reporters.contains_key(partner) {
                let vote = if reporters.contains(partner) { 1 } else { -1 };
                *margins.entry(get_machine(partner)).or_default() += vote;
            }
        }
        reporters.retain(|id| margins.get(get_machine(id)).is_none_or(|margin| *margin > 0));
        // After the loss of a rack, half of a silent node's partners may be silent too.
        let mut partners = self.partners[&suspect].clone();
        if self.silent.contains(&suspect) {
            partners.retain(|partner| !self.silent.contains(partner));
        }
        is_majority(self.table, &reporters, &partners)
    }

    /// Whether no monitored connection works between the machines of `suspect` and `reporter`.
    fn is_link_cut(&self, suspect: NodeId, reporter: NodeId) -> bool {
        let nodes = &self.machine_nodes[self.table.members[&suspect].machine.as_str()];
        nodes.iter().all(|&node_id| {
            self.partners[&node_id].iter().all(|&partner| {
                self.is_reported(node_id, partner)
                    || self.is_reported(partner, node_id)
                    || !self.table.is_same_machine(partner, reporter)
            })
        })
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
    is_congested: impl Fn(NodeId) -> bool,
) -> BTreeMap<NodeId, BTreeSet<NodeId>> {
    let mut reporters = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for report in reports.iter().filter(|report| is_admitted(table, report)) {
        let blocked_peers = (report.stalled_peers.iter()).filter(|(peer, _)| {
            table.is_up(*peer) && !is_congested(*peer) && !is_congested(report.node_id)
        });
        for (suspect, join_version) in report.suspects.iter().chain(blocked_peers) {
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
        let is_other_up = |id| id != node_id && table.is_up(id);
        assignment.primary == Some(node_id)
            && assignment.complete.list_takeover_candidates(is_other_up).next().is_none()
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::handshake::NodeHello;
    use crate::id::Incarnation;
    use crate::metrics::SlowResource;
    use crate::placement::{Relief, build_genesis_table};

    /// The nodes of machine `m` have the ids from `10 * m + 1`.
    fn build_table(machine_count: u64, nodes_per_machine: u64) -> Table {
        let ids = (0..machine_count).flat_map(|m| (1..=nodes_per_machine).map(move |n| 10 * m + n));
        let hellos = ids.map(|id| NodeHello {
            node_id: NodeId(id),
            incarnation: Incarnation(0),
            address: format!("host{id:02}:1"),
            machine: format!("machine{}", id / 10),
            rack: None,
            table_version: 0,
        });
        build_genesis_table(&Vec::from_iter(hellos)).unwrap()
    }

    /// Returns the first eviction by leader 1, and the number of failure timeouts before it.
    /// `is_suspected` takes the ids of a reporter and of one of its partners.
    fn find_first_eviction(
        table: &Table,
        is_suspected: impl Fn(u64, u64) -> bool,
    ) -> (Vec<u64>, u32) {
        find_eviction_with_stalls(table, is_suspected, &[], &[]).unwrap()
    }

    /// `stalls` has the ids of a reporter and of one of its `stalled_peers`.
    fn find_eviction_with_stalls(
        table: &Table,
        is_suspected: impl Fn(u64, u64) -> bool,
        stalls: &[(u64, u64)],
        heard_ids: &[u64],
    ) -> Option<(Vec<u64>, u32)> {
        let build_report = |(node_id, partners): (NodeId, BTreeSet<NodeId>)| ControlReport {
            node_id,
            incarnation: Incarnation(0),
            join: None,
            suspects: (partners.into_iter())
                .filter(|partner| is_suspected(node_id.0, partner.0))
                .map(|partner| (partner, table.members[&partner].join_version))
                .collect(),
            stalled_peers: (stalls.iter().filter(|(reporter, _)| *reporter == node_id.0))
                .map(|&(_, peer)| (NodeId(peer), table.members[&NodeId(peer)].join_version))
                .collect(),
            shards: Vec::new(),
            floors: None,
        };
        let partners = find_partners(table, table.members.keys().copied());
        let reports: Vec<_> = partners.into_iter().map(build_report).collect();
        let reports: Vec<_> = reports.iter().filter(|report| !report.is_empty()).collect();
        let (mut evictions, timeout) = (Evictions::default(), Duration::from_secs(1));
        let evaluate = |count| {
            let now = Instant(0) + timeout * count;
            let get_last_progress = &|peer: NodeId| heard_ids.contains(&peer.0).then_some(now);
            let leader = LeaderView { node_id: NodeId(1), is_disk_hung: false, get_last_progress };
            let decision = evictions.evaluate_reports(now, &leader, timeout, table, &reports);
            (Vec::from_iter(decision.evicted.iter().map(|node_id| node_id.0)), count)
        };
        (0..100).map(evaluate).find(|(evicted, _)| !evicted.is_empty())
    }

    #[test]
    fn cut_link_evicts_the_nodes_of_one_machine_together() {
        let is_suspected = |reporter, partner| reporter / 10 + partner / 10 == 1;
        let eviction = find_first_eviction(&build_table(3, 8), is_suspected);
        assert_eq!(eviction, (Vec::from_iter(11..=18), BAD_LINK_TIMEOUT_FACTOR));
    }

    #[test]
    fn stalled_connections_of_a_working_machine_link_get_the_congestion_timeout() {
        let is_suspected = |reporter, partner| partner == 21 && reporter % 10 == 2;
        let eviction = find_first_eviction(&build_table(3, 4), is_suspected);
        assert_eq!(eviction, (vec![21], CONGESTION_TIMEOUT_FACTOR));
    }

    #[test]
    fn only_stalled_connection_of_two_machines_is_a_bad_link() {
        let is_suspected = |reporter, partner| matches!((reporter, partner), (12, 21) | (21, 12));
        let eviction = find_first_eviction(&build_table(3, 4), is_suspected);
        assert_eq!(eviction, (vec![21], BAD_LINK_TIMEOUT_FACTOR));
    }

    #[test]
    fn stalled_peer_is_evicted_only_if_neither_machine_has_another_stalled_connection() {
        let table = build_table(3, 4);
        let find_eviction = |stalls| find_eviction_with_stalls(&table, |_, _| false, stalls, &[]);
        assert_eq!(find_eviction(&[(12, 21)]), Some((vec![21], BAD_LINK_TIMEOUT_FACTOR)));
        assert_eq!(find_eviction(&[(12, 21), (2, 22)]), None);
        assert_eq!(find_eviction(&[(12, 21), (13, 2)]), None);
    }

    #[test]
    fn running_node_on_a_working_machine_link_gets_time_to_redial() {
        let is_suspected = |reporter, partner| partner == 21 || (reporter, partner) == (21, 12);
        let eviction = find_first_eviction(&build_table(3, 4), is_suspected);
        assert_eq!(eviction, (vec![21], BAD_LINK_TIMEOUT_FACTOR));
    }

    #[test]
    fn silent_nodes_of_running_machines_are_evicted_at_once() {
        let silent = [11, 22];
        let is_suspected =
            |reporter, partner| silent.contains(&partner) && !silent.contains(&reporter);
        assert_eq!(find_first_eviction(&build_table(3, 4), is_suspected), (silent.to_vec(), 0));
    }

    #[test]
    fn silent_partners_count_against_a_majority_only_while_the_leader_hears_them() {
        let (table, silent) = (build_table(7, 1), [31, 41, 51, 61]);
        let is_suspected =
            |reporter, partner| silent.contains(&partner) && !silent.contains(&reporter);
        assert_eq!(find_first_eviction(&table, is_suspected), (silent.to_vec(), 0));
        let (evicted, _) = find_eviction_with_stalls(&table, is_suspected, &[], &silent).unwrap();
        assert!(evicted.len() < silent.len(), "{evicted:?}");
    }

    #[test]
    fn bad_link_evicts_the_end_that_is_slow_or_has_other_bad_links() {
        let mut table = build_table(8, 1);
        let is_suspected = |reporter, partner| reporter == 31 && matches!(partner, 11 | 51);
        assert_eq!(find_first_eviction(&table, is_suspected).0, [31]);
        let is_suspected = |reporter, partner| (reporter, partner) == (31, 51);
        assert_eq!(find_first_eviction(&table, is_suspected).0, [51]);
        let relief = Relief { resource: SlowResource::Network, slowdown_percent: 1000 };
        table.members.get_mut(&NodeId(31)).unwrap().relief = Some(relief);
        assert_eq!(find_first_eviction(&table, is_suspected), (vec![31], BAD_LINK_TIMEOUT_FACTOR));
    }

    /// A relief takes a node's roles in several changes.
    #[test]
    fn node_with_one_role_is_evicted_at_once_only_by_several_machines() {
        let (mut table, all_members) = (build_table(8, 1), build_table(9, 1).members);
        table.members = all_members;
        table.assignments[0].standby = Some(NodeId(81));
        let primary = table.assignments[0].primary.unwrap().0;
        let is_suspected = |reporter, partner| (reporter, partner) == (primary, 81);
        assert_eq!(find_first_eviction(&table, is_suspected), (vec![81], BAD_LINK_TIMEOUT_FACTOR));
        assert_eq!(find_first_eviction(&table, |_, partner| partner == 81), (vec![81], 0));
    }

    #[test]
    fn leader_is_not_evicted_at_once_by_its_only_partner() {
        let mut table = build_table(3, 1);
        table.members.get_mut(&NodeId(21)).unwrap().is_up = false;
        let (_, timeout_count) = find_first_eviction(&table, |_, partner| partner == 1);
        assert!(timeout_count >= BAD_LINK_TIMEOUT_FACTOR);
    }
}
