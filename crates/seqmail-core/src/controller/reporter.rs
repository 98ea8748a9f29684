//! A node's side of the controller protocol: joining, and repeating its report.

use std::mem;
use std::time::Duration;

use super::{REPORT_INTERVAL, REPORT_INTERVAL_PER_NODE};
use crate::config::NodeConfig;
use crate::failure_detector::FailureDetector;
use crate::format::handshake::NodeHello;
use crate::format::peer::{ControlReport, FloorReport, JoinRequest, PeerMessage, ShardReport};
use crate::id::{Epoch, Incarnation, NodeId, ShardId};
use crate::link::Links;
use crate::placement::{Assignment, LostRecords, ShardHealth, Table};
use crate::time::Instant;

/// The interval doubles up to a share for each seed, because while no node has a table, all of
/// them are dialing.
const MIN_SEED_INTERVAL: Duration = Duration::from_millis(200);
const MAX_SEED_INTERVAL_PER_SEED: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Reporter {
    last_report: Option<ControlReport>,
    /// A search reads every link, and a takeover has a report in each flush.
    suspects: Option<Vec<(NodeId, u64)>>,
    last_relay: Option<NodeId>,
    next_report_at: Instant,
    next_seed_at: Instant,
    seed_count: u64,
    seed_interval: Duration,
    /// The most nodes that can have a report under the current table, times their share.
    paced_interval: Duration,
    /// So many shards are recovering that a takeover is reported at once only if it is the node's last.
    is_bulk_recovery: bool,
    last_check_at: Instant,
    was_evicted: bool,
    /// What this node knows of beyond the table's forks.
    lost_records: Vec<LostRecords>,
}

/// What the rest of the node contributes to a report.
pub(crate) struct ReportInput {
    pub is_joined: bool,
    pub is_table_durable: bool,
    /// The node's admission would let shards accept sends on nodes that do not know of the conflict.
    pub has_unrecorded_conflict: bool,
    pub shards: Vec<(ShardId, Epoch, ShardReport)>,
    pub floors: Option<FloorReport>,
}

impl Reporter {
    /// A node that has not joined cannot tell whether all others are joining too.
    pub fn handle_table(&mut self, table: &Table, is_joined: bool) {
        self.expire_suspects();
        let mut reporter_count = table.members.len();
        if is_joined && !table.has_unconfirmed_replica() {
            let entries = table.assignments.iter();
            let unfinished = entries.filter(|entry| entry.get_health() != ShardHealth::Redundant);
            reporter_count = reporter_count.min(unfinished.count());
        }
        if is_joined {
            self.seed_interval = Duration::ZERO;
        }
        self.paced_interval = REPORT_INTERVAL_PER_NODE * reporter_count as u32;
        let inactive_count = table.assignments.iter().filter(|entry| !entry.is_active()).count();
        self.is_bulk_recovery = inactive_count > table.assignments.len() / 2;
    }

    pub fn set_lost_records(&mut self, lost_records: Vec<LostRecords>) {
        for records in lost_records.iter().filter(|_| self.lost_records.is_empty()) {
            tracing::error!(?records, "this node has records that the cluster's history lacks");
        }
        self.lost_records = lost_records;
    }

    pub fn has_lost_commit(&self) -> bool {
        self.lost_records.iter().any(|records| records.is_committed)
    }

    /// Call in each tick, and when a peer has exited or become silent.
    pub fn expire_suspects(&mut self) {
        self.suspects = None;
    }

    pub fn handle_eviction(&mut self) {
        self.was_evicted = true;
    }

    /// Asks one seed address for a table. An empty node has none, and a restarted node's may name
    /// only controllers that are gone.
    pub fn contact_seed(&mut self, now: Instant, config: &NodeConfig, links: &mut Links) {
        if now < self.next_seed_at || config.seed_addresses.is_empty() {
            return;
        }
        let max_interval = MAX_SEED_INTERVAL_PER_SEED * config.seed_addresses.len() as u32;
        self.seed_interval = (self.seed_interval * 2).min(max_interval).max(MIN_SEED_INTERVAL);
        self.next_seed_at = now + self.seed_interval;
        self.seed_count += 1;
        let index =
            config.incarnation.0.wrapping_add(self.seed_count) % config.seed_addresses.len() as u64;
        let address = &config.seed_addresses[index as usize];
        if *address != config.address {
            links.contact_address(now, address);
        }
    }

    /// Sends the report if it has changed or is due again: to every controller member, or while
    /// many nodes report, to one that forwards it to the leader.
    pub fn send_report(
        &mut self,
        now: Instant,
        table: &Table,
        input: ReportInput,
        detector: &FailureDetector,
        config: &NodeConfig,
        links: &mut Links,
    ) {
        let ReportInput { is_joined, is_table_durable, has_unrecorded_conflict, shards, floors } =
            input;
        let timeout = detector.get_timeout(now);
        let find_suspects = || detector.find_suspects(now, links, table);
        let mut suspects = self.suspects.get_or_insert_with(find_suspects).clone();
        let is_usable = |id: &NodeId, links: &Links| {
            table.is_up(*id)
                && !detector.is_unresponsive(now, *id, links.observe_peer(*id))
                && !links.has_stalled_dial(now, *id)
        };
        let relay = (self.paced_interval > REPORT_INTERVAL)
            .then(|| choose_relay(table, config.incarnation, |id| is_usable(id, links)));
        let mut join = None;
        if !is_joined {
            // An evicted node stays out while the cause lasts. The table that evicted it becomes
            // durable only if its disk works.
            let is_ready = !self.was_evicted
                || !self.lost_records.is_empty()
                || (is_table_durable && (suspects.is_empty() || is_needed(table, config.node_id)));
            let hello = NodeHello { table_version: 0, ..links.get_node_hello().clone() };
            let member = table.members.get(&config.node_id);
            let is_rejected = table.is_excluded(config.node_id)
                || member.is_some_and(|it| it.supersedes(&hello, links.get_last_join_version()));
            join = (is_ready && !is_rejected && !has_unrecorded_conflict).then(|| JoinRequest {
                hello,
                fork_version: table.recovery.fork_version,
                lost_records: self.lost_records.clone(),
                expected_join_version: member.map_or(0, |member| member.join_version),
            });
            suspects.clear();
        }
        if relay.is_some() {
            // A member that is slow to answer so many nodes would otherwise get urgent reports too.
            suspects
                .retain(|(id, _)| links.sender.is_partner(*id) || !table.controllers.contains(id));
        }
        let (stalled_peers, suspects) = (suspects.into_iter())
            .partition(|(id, _)| detector.may_be_congested(now, links, table, *id));
        let report = ControlReport {
            node_id: config.node_id,
            incarnation: config.incarnation,
            join,
            suspects,
            stalled_peers,
            shards,
            floors: floors.filter(|_| is_joined && is_table_durable),
        };
        let is_changed =
            self.last_report.as_ref().map_or(!report.is_empty(), |last| *last != report);
        let last_check_at = mem::replace(&mut self.last_check_at, now);
        let has_suspects = |report: &ControlReport| !report.suspects.is_empty();
        let is_urgent = is_joined
            && (has_suspects(&report) || self.last_report.as_ref().is_some_and(has_suspects));
        let relay = relay.filter(|_| !is_urgent);
        let is_due = if relay.is_some() {
            // Each node has its own phase, so that the reports arrive evenly.
            let phase = config.incarnation.0 >> 32;
            let get_period =
                |time: Instant| (time.0 + phase) / self.paced_interval.as_micros() as u64;
            let is_new_takeover = |entry: &(_, _, ShardReport)| {
                matches!(entry.2, ShardReport::Complete { .. })
                    && self.last_report.as_ref().is_none_or(|last| !last.shards.contains(entry))
            };
            let last_join = self.last_report.as_ref().and_then(|last| last.join.as_ref());
            let is_new_request = report.join.is_some()
                && (report.join.as_ref() != last_join || relay != self.last_relay);
            is_new_request
                || (report.shards.iter().any(is_new_takeover)
                    && (!self.is_bulk_recovery || has_all_takeovers(table, &report)))
                || (is_changed || !report.is_empty())
                    && get_period(now) != get_period(last_check_at)
        } else {
            is_changed || (!report.is_empty() && now >= self.next_report_at)
        };
        if is_due {
            self.next_report_at = now + REPORT_INTERVAL;
            let is_reachable = |controller: &NodeId| {
                *controller == config.node_id
                    || (is_usable(controller, links)
                        && links
                            .get_link(*controller)
                            .is_some_and(|link| link.is_working(now, timeout)))
            };
            let has_link = |id| links.get_link(id).is_some_and(|link| link.get_hello().is_some());
            // An empty report only ends an earlier one sooner, which is not worth a dial.
            let is_worthwhile = |id| !report.is_empty() || id == config.node_id || has_link(id);
            let mut targets = relay.map_or_else(|| table.controllers.clone(), |relay| vec![relay]);
            targets.retain(|target| is_worthwhile(*target));
            let recipients = targets.iter().copied().filter(is_reachable).collect();
            let message = PeerMessage::Report { report: Box::new(report.clone()), recipients };
            for controller in targets {
                links.sender.send(controller, message.clone());
            }
            (self.last_report, self.last_relay) = (Some(report), relay);
        }
    }
}

/// Whether `report` has the takeover of each paused shard of which its node is the primary.
fn has_all_takeovers(table: &Table, report: &ControlReport) -> bool {
    let is_paused = |it: &&Assignment| it.primary == Some(report.node_id) && !it.is_active();
    let takeovers = report.shards.iter().filter(|it| matches!(it.2, ShardReport::Complete { .. }));
    takeovers.count() >= table.assignments.iter().filter(is_paused).count()
}

/// Whether a shard cannot commit without the node.
fn is_needed(table: &Table, node_id: NodeId) -> bool {
    table.assignments.iter().any(|assignment| match assignment.primary {
        Some(_) if !assignment.is_halted => assignment.get_current_replicas().is_none(),
        _ => assignment.complete.contains(&node_id),
    })
}

/// Returns this node's controller member, or the next one that is usable. Each member then
/// serves a fifth of the connections, and a small machine keeps up with its heartbeats.
fn choose_relay(
    table: &Table,
    incarnation: Incarnation,
    is_usable: impl Fn(&NodeId) -> bool,
) -> NodeId {
    let controllers = &table.controllers;
    let start = (incarnation.0 % controllers.len() as u64) as usize;
    let mut candidates = controllers[start..].iter().chain(&controllers[..start]).copied();
    candidates.find(is_usable).unwrap_or(controllers[start])
}
