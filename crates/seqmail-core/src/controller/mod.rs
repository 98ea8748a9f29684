//! One member of the controller: the Raft group that orders changes to the placement table.
//!
//! The controller is off the data path. Suspicions go to every member, so a new leader can act at
//! once; the leader turns all current reports into one table change.

mod confirmation;
pub(crate) mod dry_run;
mod eviction;
pub(crate) mod generation;
mod lost_nodes;
mod plan;
mod rebalance;
mod report_window;
pub(crate) mod reporter;
pub(crate) mod version_survey;
mod voter_recovery;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use bytes::Bytes;

use self::eviction::{Evictions, LeaderView};
use self::lost_nodes::LostNodes;
pub(crate) use self::rebalance::SpeedInput;
use self::rebalance::{MoveDecision, Rebalancer};
use self::report_window::ReportWindow;
use crate::config::NodeConfig;
use crate::consensus::{Consensus, Output, StateMachine};
use crate::format::DecodeError;
use crate::format::client::Administration;
use crate::format::peer::{ControlReport, PeerMessage};
use crate::gossip::{PositionReader, TableCopy};
use crate::id::NodeId;
use crate::journal::Lsn;
use crate::link::{Links, NON_PARTNER_TIMEOUT_FACTOR};
use crate::placement::{Assignment, CopyCount, Stored, Table, TableDelta};
use crate::storage::Storage;
use crate::time::Instant;

/// A node repeats its report at this interval, and a report expires after several missed repeats.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_LIFETIME_INTERVALS: u32 = 4;
/// While many nodes report, the interval grows by this much for each, so that a controller member
/// receives a bounded number of reports a second. Suspicions are never delayed.
const REPORT_INTERVAL_PER_NODE: Duration = Duration::from_millis(1);
/// The least time between two plans, for each member. A plan reads the whole table, and every node
/// acts on its result, so a large cluster gets fewer and larger changes.
const PLAN_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(25);
/// The same interval is this much longer while many nodes report, none suspects another and no move has paused a shard.
const BULK_PLAN_INTERVAL_FACTOR: u32 = 10;
/// The least time from a change to the next plan, so that the reports that it causes share one.
const CHANGE_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(200);
const MAX_CHANGE_INTERVAL: Duration = Duration::from_millis(20);
/// If more nodes than this are affected or are reporting, a change spreads only along the tree.
const MAX_DIRECT_RECIPIENTS: usize = 96;
/// Clients repeat their requests, so the excess is dropped.
const MAX_ADMINISTRATION_REQUESTS: usize = 64;

#[derive(Default)]
pub(crate) struct Controller {
    /// `None` until the node founds the group or a leader contacts it.
    consensus: Option<Consensus<Table>>,
    /// The node's table lists it among the controllers.
    is_listed: bool,
    unsynced: VecDeque<Lsn>,
    is_checkpoint_requested: bool,
    reports: BTreeMap<NodeId, (ControlReport, Instant)>,
    administration: Vec<Administration>,
    evictions: Evictions,
    lost_nodes: LostNodes,
    /// The highest version of a later generation that a peer has shown, until the node has adopted
    /// or rejected it.
    unresolved_version: u64,
    /// The last generation that this run has proposed.
    proposed_generation: Option<u64>,
    /// A node has rejected a table of its own generation, which is this one.
    contested_generation: Option<u64>,
    next_probe_at: Instant,
    probe_count: usize,
    /// Each node extends the wait of a cold start once, however often it restarts.
    join_requesters: BTreeSet<NodeId>,
    last_new_join_at: Instant,
    /// How long this node took to replay its journal.
    pub recovery_duration: Duration,
    rebalancer: Rebalancer,
    is_plan_due: bool,
    next_plan_at: Instant,
    report_window: ReportWindow,
    /// Until when the next plan waits for more reports.
    deferred_until: Option<Instant>,
    /// Under this decision the last plan changed nothing. No later one will until it, the table or a
    /// report changes.
    settled_moves: Option<MoveDecision>,
}

impl StateMachine for Table {
    fn apply(&mut self, command: &[u8]) {
        if let Ok(delta) = TableDelta::decode_stored(command) {
            self.apply_delta(&delta);
        }
    }

    fn encode(&self) -> Vec<u8> {
        self.encode_stored()
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let table = Self::decode_stored(bytes)?;
        table.validate().map(|()| table)
    }

    fn get_version(&self) -> u64 {
        self.version
    }

    fn get_join_version(&self, node_id: NodeId) -> u64 {
        self.members.get(&node_id).map_or(0, |member| member.join_version)
    }

    fn get_rack(&self, node_id: NodeId) -> Option<&str> {
        Table::get_rack(self, node_id)
    }

    fn tolerates_two_disk_faults(&self) -> bool {
        self.copy_count == CopyCount::Three
    }

    fn is_same_machine(&self, left: NodeId, right: NodeId) -> bool {
        let members = self.members.get(&left).zip(self.members.get(&right));
        members.is_some_and(|(left, right)| left.machine == right.machine)
    }
}

impl Controller {
    pub fn recover(
        now: Instant,
        entries: &[Bytes],
        config: &NodeConfig,
    ) -> Result<Self, DecodeError> {
        let consensus = (!entries.is_empty())
            .then(|| recover_consensus(now, entries, 0, config))
            .transpose()?;
        Ok(Self { consensus, ..Self::default() })
    }

    pub fn is_leader(&self) -> bool {
        self.consensus.as_ref().is_some_and(Consensus::is_leader)
    }

    pub fn get_durable_voters(&self) -> Vec<NodeId> {
        let consensus = self
            .consensus
            .as_ref()
            .filter(|member| self.unsynced.is_empty() && !member.is_recovering());
        consensus.map_or_else(Vec::new, |consensus| consensus.get_voters().to_vec())
    }

    pub fn get_deadline(&self) -> Instant {
        let Some(consensus) = &self.consensus else { return Instant::NEVER };
        let due_at = if self.is_plan_due { Some(Instant(0)) } else { self.deferred_until };
        let plan_at =
            due_at.filter(|_| consensus.can_propose()).map(|it| it.max(self.next_plan_at));
        consensus.get_deadline().min(plan_at.unwrap_or(Instant::NEVER))
    }

    /// Founds the Raft group if `table` is the first one and this member has no state. It may exist
    /// already, blank, because another founder's message came before the table.
    pub fn handle_table(
        &mut self,
        now: Instant,
        table: &Table,
        is_joined: bool,
        config: &NodeConfig,
    ) {
        self.discard_superseded_log(now, table, config);
        self.is_listed = table.controllers.contains(&config.node_id);
        let is_blank = self.consensus.as_ref().is_none_or(|member| member.get_state().is_none());
        if table.version == 1 && is_blank && self.is_listed {
            let seed = config.incarnation.0;
            let mut consensus =
                Consensus::found(config.node_id, &table.controllers, table.clone(), seed, now);
            consensus.set_timeouts(config.controller_timeouts);
            if let Some(blank) = &self.consensus {
                consensus.inherit_vote(blank);
            }
            self.rebalancer.handle_table(now, table, &config.timeouts);
            // A founder that restarted before its state was durable looks like an old disk.
            if !is_joined {
                consensus.start_recovery();
                consensus.set_join_version(0);
            }
            (self.consensus, self.unsynced) = (Some(consensus), VecDeque::new());
        }
        self.is_plan_due = true;
    }

    pub fn handle_consensus_message(
        &mut self,
        now: Instant,
        peer: NodeId,
        peer_rack: Option<&str>,
        message: &[u8],
        config: &NodeConfig,
    ) -> Result<(), DecodeError> {
        let consensus = match &mut self.consensus {
            Some(consensus) => consensus,
            None => self.consensus.insert(recover_consensus(now, &[], 0, config)?),
        };
        consensus.set_process_rack(config.node_id, config.rack.as_deref());
        consensus.set_process_rack(peer, peer_rack);
        consensus.handle_message(now, peer, message)
    }

    pub fn handle_peer_failure(&mut self, now: Instant, peer: NodeId) {
        if let Some(consensus) = &mut self.consensus {
            consensus.handle_peer_failure(now, peer);
        }
    }

    /// Forwards the report if the leader is not among its `recipients`: the reporter's link to the
    /// leader has failed, or its table does not list the leader.
    pub fn handle_report(
        &mut self,
        now: Instant,
        report: ControlReport,
        mut recipients: Vec<NodeId>,
        config: &NodeConfig,
        links: &mut Links,
    ) {
        if let Some(leader) = self.consensus.as_ref().and_then(Consensus::get_leader)
            && leader != config.node_id
            && !recipients.contains(&leader)
        {
            recipients.push(leader);
            let message = PeerMessage::Report { report: Box::new(report.clone()), recipients };
            links.sender.send(leader, message);
        }
        let previous = self.reports.get(&report.node_id).map(|(previous, _)| previous);
        if report.join.is_some() && self.join_requesters.insert(report.node_id) {
            self.last_new_join_at = now;
        }
        self.is_plan_due |= previous != Some(&report);
        self.reports.insert(report.node_id, (report, now));
    }

    pub fn handle_administration(&mut self, request: Administration) {
        match &request {
            _ if self.consensus.is_none() => {}
            Administration::DeclareLost { node_id, seed_addresses } => {
                let table = self.consensus.as_ref().and_then(Consensus::get_state);
                let member = table.and_then(|table| table.members.get(node_id));
                self.lost_nodes.declare(*node_id, member, seed_addresses)
            }
            Administration::DeclareAddressesLost { addresses } => {
                return self.lost_nodes.survey.declare_addresses(addresses);
            }
            Administration::RecordConflict(report)
                if report.generation == report.rejected_generation =>
            {
                self.contested_generation = self.contested_generation.max(Some(report.generation));
                return;
            }
            _ => {}
        }
        if self.is_leader() && self.administration.len() < MAX_ADMINISTRATION_REQUESTS {
            self.administration.push(request);
            self.is_plan_due = true;
        }
    }

    pub fn request_checkpoint(&mut self) {
        if let Some(consensus) = &mut self.consensus
            && !mem::replace(&mut self.is_checkpoint_requested, true)
        {
            consensus.request_checkpoint();
        }
    }

    pub fn handle_tick(
        &mut self,
        now: Instant,
        tables: &TableCopy,
        speed: SpeedInput,
        config: &NodeConfig,
        links: &mut Links,
    ) {
        self.update_lost_voters(now, tables, config, links);
        self.probe_other_generations(now, tables, config, links);
        let table = self.consensus.as_ref().and_then(Consensus::get_state);
        let max_interval =
            REPORT_INTERVAL_PER_NODE * table.map_or(0, |table| table.members.len() as u32);
        self.reports.retain(|_, (report, received_at)| {
            let is_paced = report.suspects.is_empty() && !report.is_empty();
            let interval =
                if is_paced { max_interval.max(REPORT_INTERVAL) } else { REPORT_INTERVAL };
            now - *received_at < interval * REPORT_LIFETIME_INTERVALS
        });
        if let Some(table) = table.filter(|_| self.is_listed) {
            self.rebalancer.handle_tick(now, table, speed, &config.timeouts);
        }
        let is_settled = table.zip(self.settled_moves.as_ref()).is_some_and(|(table, moves)| {
            *moves == self.rebalancer.decide_moves(now, table, &config.timeouts)
        });
        self.is_plan_due |= !is_settled || !self.reports.is_empty();
    }

    /// Runs Raft, installs what it has committed, and proposes the next change.
    pub fn flush(
        &mut self,
        now: Instant,
        config: &NodeConfig,
        tables: &mut TableCopy,
        read_positions: PositionReader<'_>,
        links: &mut Links,
        storage: &mut Storage,
    ) {
        self.observe_version(tables.get_version(), tables);
        let Some(consensus) = &mut self.consensus else { return };
        while self.unsynced.front().is_some_and(|lsn| storage.is_durable(*lsn)) {
            self.unsynced.pop_front();
            consensus.handle_persisted();
        }
        consensus.set_disk_progress_time(storage.get_write_started_at().unwrap_or(now));
        consensus.handle_time(now);
        consensus.set_join_version(links.get_last_join_version());
        self.process_outputs(now, config, tables, read_positions, links, storage);
        self.propose_generation(config, tables);
        self.propose_change(now, config, links, storage);
        self.process_outputs(now, config, tables, read_positions, links, storage);
    }

    fn process_outputs(
        &mut self,
        now: Instant,
        config: &NodeConfig,
        tables: &mut TableCopy,
        read_positions: PositionReader<'_>,
        links: &mut Links,
        storage: &mut Storage,
    ) {
        let Some(consensus) = &mut self.consensus else { return };
        let mut is_state_changed = false;
        while let Some(output) = consensus.poll_output() {
            is_state_changed |= matches!(output, Output::Applied { .. } | Output::Restored);
            match output {
                Output::Send { recipient, message } => {
                    let generation = tables.get_generation();
                    links.sender.send_with_body(
                        recipient,
                        PeerMessage::Consensus { generation },
                        |writer| writer.write_slice(&message),
                    )
                }
                Output::Persist { bytes, is_checkpoint } => {
                    self.unsynced.push_back(storage.append_consensus(bytes, is_checkpoint));
                    self.is_checkpoint_requested &= !is_checkpoint;
                }
                Output::Applied { command } => {
                    let Ok(delta) = TableDelta::decode_stored(&command) else { continue };
                    // Otherwise a generation could exclude a readmitted voter before each tick.
                    for (node_id, member) in &delta.members {
                        if member.as_ref().is_some_and(|member| member.is_up)
                            && tables.table.as_ref().is_some_and(|table| table.is_lost(*node_id))
                            && !planted_bug!(ReadmittedVoterStaysLost)
                        {
                            consensus.remove_lost_member(*node_id);
                        }
                    }
                    self.is_plan_due = true;
                    let has_few_reports = self.reports.len() <= MAX_DIRECT_RECIPIENTS;
                    let affected = list_affected_nodes(&delta, tables);
                    let is_direct = has_few_reports && affected.len() <= MAX_DIRECT_RECIPIENTS;
                    tables.install_delta(delta, read_positions, storage);
                    if consensus.is_leader() {
                        let peers =
                            affected.iter().filter(|peer| is_direct && **peer != config.node_id);
                        peers.for_each(|peer| tables.push_to(*peer, links));
                        tables.push_to_root(config.node_id, !affected.is_empty(), links);
                    }
                }
                Output::Restored => {}
            }
        }
        if is_state_changed && let Some(table) = consensus.get_state() {
            self.rebalancer.handle_table(now, table, &config.timeouts);
            consensus.set_desired_voters(&table.controllers.clone());
        }
        if let Some(table) = consensus.get_state()
            && table.version > tables.get_version()
            && !tables.conflicts.is_rejected(table.version)
        {
            tables.install_table(table.clone(), read_positions, storage);
        }
    }

    fn propose_change(
        &mut self,
        now: Instant,
        config: &NodeConfig,
        links: &Links,
        storage: &Storage,
    ) {
        let Some(consensus) = &mut self.consensus else { return };
        if !consensus.can_propose() {
            self.is_plan_due = true;
            return;
        } else if now < self.next_plan_at {
            return;
        }
        self.is_plan_due |= self.deferred_until.take_if(|time| now >= *time).is_some();
        let Some(table) = consensus.get_state().filter(|_| mem::take(&mut self.is_plan_due)) else {
            return;
        };
        let reports: Vec<_> = self.reports.values().map(|(report, _)| report).collect();
        self.settled_moves = None;
        let is_bulk = reports.len() > MAX_DIRECT_RECIPIENTS
            && reports.iter().all(|report| report.suspects.is_empty())
            && self.rebalancer.iter_paused_shards(now, table).next().is_none();
        let factor = if is_bulk { BULK_PLAN_INTERVAL_FACTOR } else { 1 };
        self.next_plan_at = now + PLAN_INTERVAL_PER_MEMBER * table.members.len() as u32 * factor;
        // A node that reports through one member needs this long to find that it is absent.
        let paced_interval = REPORT_INTERVAL_PER_NODE * table.members.len() as u32;
        let relay_timeout =
            config.timeouts.failure * NON_PARTNER_TIMEOUT_FACTOR + paced_interval * 2;
        let join_timeout = config
            .timeouts
            .cold_start
            .max(relay_timeout * (paced_interval > REPORT_INTERVAL).into());
        if is_cold_start(table, &reports, config, links)
            && now - self.last_new_join_at < join_timeout + self.recovery_duration
        {
            return;
        }
        self.rebalancer.handle_reports(now, table, &reports);
        let moves = self.rebalancer.decide_moves(now, table, &config.timeouts);
        let is_disk_hung = storage
            .get_write_started_at()
            .is_some_and(|since| now - since > config.timeouts.failure);
        let timeout = links.get_failure_timeout();
        let get_last_progress = &|peer| links.observe_peer(peer).last_progress_at;
        let leader = LeaderView { node_id: config.node_id, is_disk_hung, get_last_progress };
        let decision = self.evictions.evaluate_reports(now, &leader, timeout, table, &reports);
        let is_urgent = !decision.evicted.is_empty()
            || !decision.bad_links.is_empty()
            || !self.administration.is_empty()
            || self.lost_nodes.iter_declarations().next().is_some();
        let batch_deadline = self.rebalancer.get_batch_deadline(now, table);
        let deadline = self.report_window.poll_deadline(now, table, &reports, batch_deadline);
        self.deferred_until = deadline.filter(|_| !is_urgent);
        if self.deferred_until.is_some() {
            return;
        }
        self.report_window = ReportWindow::default();
        let mut administration = mem::take(&mut self.administration);
        administration.extend(self.lost_nodes.iter_declarations());
        let current_voters = consensus.get_voters();
        let (next, moved_shards) =
            plan::plan_table(table, &reports, &decision, &administration, current_voters, &moves);
        let Some(delta) = table.compute_delta(&next) else {
            self.settled_moves = (current_voters == table.controllers).then_some(moves);
            return;
        };
        let moved_count = moved_shards.len();
        self.rebalancer.handle_proposal(now, &delta, moved_shards);
        let interval = CHANGE_INTERVAL_PER_MEMBER * table.members.len() as u32;
        self.next_plan_at = self.next_plan_at.max(now + interval.min(MAX_CHANGE_INTERVAL));
        tracing::debug!(
            version = table.version + 1,
            changed_count = delta.assignments.len(),
            witness_change_count = delta.witnesses.len(),
            moved_count,
            member_change_count = delta.members.len(),
            up_count = next.members.values().filter(|it| it.is_up).count(),
            paused_count = next.assignments.iter().filter(|it| !it.is_active()).count(),
            stopped_count = next.assignments.iter().filter(|it| it.primary.is_none()).count(),
            filling_count = next.assignments.iter().filter(|it| !it.is_standby_ready).count(),
            "proposing a table"
        );
        consensus.propose(delta.encode_stored());
    }
}

/// `seed` differs for each member that one process runs.
fn recover_consensus(
    now: Instant,
    entries: &[Bytes],
    seed: u64,
    config: &NodeConfig,
) -> Result<Consensus<Table>, DecodeError> {
    let mut consensus =
        Consensus::recover(config.node_id, entries, config.incarnation.0 ^ seed, now)?;
    consensus.set_timeouts(config.controller_timeouts);
    consensus.set_join_version(0);
    Ok(consensus)
}

/// Whether the whole cluster has restarted and some members have yet to return. Waiting for them
/// gives one table change and moves no shard. Safety does not depend on it.
fn is_cold_start(
    table: &Table,
    reports: &[&ControlReport],
    config: &NodeConfig,
    links: &Links,
) -> bool {
    let is_admitted = |node_id, incarnation| {
        table.members.get(&node_id).is_some_and(|member| member.incarnation == incarnation)
    };
    let mut peers = links.iter_links().filter_map(|(_, link)| link.get_hello());
    let has_absent_member = || {
        let hellos = reports.iter().filter_map(|report| Some(&report.join.as_ref()?.hello));
        let (node_ids, addresses): (BTreeSet<_>, BTreeSet<_>) =
            hellos.map(|hello| (hello.node_id, &hello.address)).unzip();
        table.members.iter().any(|(node_id, member)| {
            member.is_up && !node_ids.contains(node_id) && !addresses.contains(&member.address)
        })
    };
    !is_admitted(config.node_id, config.incarnation)
        && !peers.any(|hello| is_admitted(hello.node_id, hello.incarnation))
        && has_absent_member()
}

/// Returns the nodes that must act on `delta` before a shard commits again. They get it directly,
/// ahead of the tree, if few.
fn list_affected_nodes(delta: &TableDelta, tables: &TableCopy) -> BTreeSet<NodeId> {
    let was_active = |shard| {
        tables
            .table
            .as_ref()
            .and_then(|it| it.get_assignment(shard))
            .is_some_and(Assignment::is_active)
    };
    let assignments = (delta.assignments.iter())
        .filter(|(shard, entry)| !(entry.is_active() && was_active(*shard)))
        .flat_map(|(_, entry)| entry.iter_synchronous_replicas());
    let joined = delta
        .members
        .iter()
        .filter(|(_, member)| member.as_ref().is_some_and(|member| member.is_up));
    assignments.chain(joined.map(|(node_id, _)| *node_id)).collect()
}
