//! One node: connects the journal, links, replicas, shards, outbox and controller.
//!
//! Inputs only update state. [`Node::flush`] does the work that benefits from batching, so the
//! driver decides how much is batched by how often it flushes.

mod client_pacing;
mod clients;
mod clocks;
mod crashes;
mod creation;
mod delays;
mod discarded_turns;
mod dispatch;
pub(crate) mod divergence;
mod early_lanes;
mod event_states;
mod file_jobs;
mod flush;
mod imports;
mod lendable;
mod load;
mod loan;
mod metrics;
mod partial_flush;
mod partners;
mod pause;
mod peers;
mod portability;
mod replicas;
mod schedule;
mod shard_activity;
mod shards;
mod snapshots;
mod speed;
mod state_conversions;
mod table;
mod tick_timer;
mod turn_summary;
mod voter_groups;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
// `lendable` gets its locks from here, so that a model checker can replace them.
use std::sync::{self, Arc};
use std::time::Duration;

use bytes::Bytes;

pub use self::loan::{ReadyWork, ShardLoan};
pub use crate::storage::RecoveryError;

use self::clocks::PeerClocks;
use self::crashes::Crashes;
use self::early_lanes::EarlyLanes;
use self::event_states::TableObserver;
pub use self::file_jobs::{FileJob, FinishedFileJob};
use self::imports::ShardImport;
use self::load::LoadMeter;
use self::loan::DeferredAck;
use self::metrics::Meter;
use self::partial_flush::PendingInputs;
use self::schedule::Schedule;
use self::shards::Shards;
use self::snapshots::ClientSnapshots;
pub use self::state_conversions::{ConversionJob, StateFilter, convert_state};
use self::tick_timer::TickTimer;
use self::turn_summary::TurnSummary;
use self::voter_groups::VoterGroupRegistration;
use crate::checkpoint::RunDescription;
use crate::config::NodeConfig;
use crate::controller::Controller;
use crate::controller::reporter::Reporter;
use crate::failure_detector::FailureDetector;
pub use crate::failure_detector::Pong;
use crate::format::DecodeError;
use crate::format::client::RequestId;
use crate::format::code::NodeCode;
use crate::format::handshake::{Hello, NodeHello};
use crate::gossip::TableCopy;
use crate::id::{ActorId, ConnectionId, Epoch, Incarnation, NodeId, ShardId, Slot};
use crate::io::{Frame, FrameBytes, NetworkCommand, NetworkEvent};
use crate::journal::{JournalWrite, SegmentSource};
use crate::link::{LinkEvent, Links, Origin};
use crate::metrics::STEP_TRACE;
use crate::outbox::Outbox;
use crate::placement::{RunState, Table};
use crate::rate_limit::RateLimit;
use crate::replication::{Evidence, Replica, WitnessRequests};
use crate::shard::{DiscardedTurn, WindowBudget};
use crate::speed::SpeedMonitor;
use crate::status::NodeStatus;
use crate::storage::Storage;
use crate::time::{Instant, Now, WallTime};
use crate::turn::{Admission, Application, TurnBatch, TurnContext};

/// Something for the driver to do.
#[derive(Debug)]
pub enum Output {
    Network(NetworkCommand),
    /// Write and fsync, then call [`Node::handle_journal_synced`]. After an error, stop the node.
    Write(JournalWrite),
    /// Run it on another thread, then call [`Node::handle_finished_file_job`].
    File(Box<FileJob>),
    /// Run it on another thread, then call [`Node::handle_finished_conversion`].
    Convert(Box<ConversionJob>),
    /// Ask the node at `address` whether it runs as `incarnation`. It must answer without waiting for
    /// its `Node`. Report an answer with [`Node::handle_pong`]. Either may be lost.
    Ping {
        address: String,
        incarnation: Incarnation,
    },
    /// Answer with [`Node::answer_query`].
    Query {
        connection: ConnectionId,
        request_id: RequestId,
        body: Bytes,
    },
}

pub struct Node {
    config: Arc<NodeConfig>,
    now: Instant,
    wall_time: WallTime,
    links: Links,
    storage: Storage,
    evidence: Evidence,
    witness_requests: WitnessRequests,
    repair_limit: RateLimit,
    meter: Meter,
    speed: SpeedMonitor,
    clocks: PeerClocks,
    application: Arc<Application>,
    tables: TableCopy,
    /// The table lists this incarnation as up. Until then the node acts for no shard.
    is_joined: bool,
    /// Each member's `join_version`, to notice readmissions. Sorted.
    join_versions: Vec<(NodeId, u64)>,
    /// Peers of which something was dropped on the current connection. It is reset once they are
    /// admitted again, so that both ends rebuild their state.
    fenced_peers: BTreeSet<NodeId>,
    /// A first table that does not list this node, until an admitted peer of its creation is heard.
    offered_table: Option<Box<Table>>,
    /// The most graph maps in any peer's table.
    known_graph_count: usize,
    voter_group_registration: VoterGroupRegistration,
    /// `None` while the actors must not run, or the node lacks a table or a peer's graph map.
    admission: Option<Arc<Admission>>,
    admission_count: u64,
    shards: Shards,
    /// Empty between two calls.
    turn_summaries: Vec<TurnSummary>,
    deferred_acks: Vec<DeferredAck>,
    /// Probes that wait for their epoch to arrive in the table and become durable.
    probes: BTreeMap<ShardId, (Epoch, NodeId, u64)>,
    window_budget: WindowBudget,
    outbox: Outbox,
    schedule: Schedule,
    /// The shards whose outbox had no room at the last flush.
    full_shards: Vec<ShardId>,
    /// All received deliveries, apart from the votes that came before their steps were awaited.
    received_count: u64,
    controller: Controller,
    reporter: Reporter,
    detector: FailureDetector,
    load: LoadMeter,
    crashes: Crashes,
    has_prompt_saves: bool,
    discarded_turns: BTreeMap<(ShardId, ActorId), DiscardedTurn>,
    is_report_due: bool,
    sessions: BTreeMap<ConnectionId, (ShardId, Slot)>,
    client_context: TurnContext,
    /// A copy of the table's.
    run: RunState,
    limits: pause::AppliedLimits,
    run_changed_at: Instant,
    description: RunDescription,
    early_lanes: EarlyLanes,
    state_filter: StateFilter,
    /// The wall clock's interval of the last `check_portability`.
    portability_period: u64,
    table_observer: Option<TableObserver>,
    /// They ended during a pause, and their actors count as running until it is over.
    paused_batches: Vec<TurnBatch>,
    client_queues: client_pacing::ClientQueues,
    snapshots: BTreeMap<ConnectionId, ClientSnapshots>,
    imports: BTreeMap<ShardId, ShardImport>,
    tick_timer: TickTimer,
    pending_inputs: PendingInputs,
    /// The outstanding journal write has an entry of the control plane, or of a repair.
    is_control_write: bool,
    /// When a full flush is due. A partial one suffices at the other two.
    deadline: Instant,
    witness_deadline: Instant,
    write_deadline: Instant,
    outputs: VecDeque<Output>,
}

impl Node {
    /// `segments` has no file for a new disk.
    pub fn recover(
        config: NodeConfig,
        application: Arc<Application>,
        segments: impl SegmentSource,
        now: Now,
    ) -> Result<Self, RecoveryError> {
        let (storage, recovered) = Storage::recover(&config, segments)?;
        let node = NodeHello {
            node_id: config.node_id,
            incarnation: config.incarnation,
            address: config.address.clone(),
            machine: config.machine.clone(),
            rack: config.rack.clone(),
            table_version: 0,
        };
        let hello = Hello {
            cluster_id: config.cluster_id,
            creation_id: None,
            application: Some(application.version.clone()),
            node: Some(node),
            code: None,
            is_control: false,
            is_joined: false,
            expected_node_id: None,
            last_join_version: 0,
            seed_addresses: config.seed_addresses.clone(),
            formats: Default::default(),
        };
        let config = Arc::new(config);
        let evidence = Evidence::recover(&recovered, &storage)?;
        let images = recovered.images.into_iter();
        let replicas = images.map(|(shard, image)| Replica::new(shard, image, config.clone()));
        let mut node = Self {
            now: now.monotonic,
            wall_time: now.wall,
            links: Links::new(hello, &config),
            storage,
            evidence,
            witness_requests: WitnessRequests::default(),
            repair_limit: RateLimit::new(
                config.limits.repair_bytes_per_second,
                Duration::from_millis(100),
            ),
            meter: Meter::new(now.monotonic),
            speed: SpeedMonitor::default(),
            clocks: PeerClocks::default(),
            application,
            tables: TableCopy::new(recovered.table, recovered.conflicts),
            is_joined: false,
            join_versions: Vec::new(),
            fenced_peers: BTreeSet::new(),
            offered_table: None,
            known_graph_count: 0,
            voter_group_registration: VoterGroupRegistration::default(),
            admission: None,
            admission_count: 0,
            shards: Shards::new(replicas),
            deferred_acks: Vec::new(),
            turn_summaries: Vec::new(),
            probes: BTreeMap::new(),
            window_budget: WindowBudget::default(),
            outbox: Outbox::new(&config),
            schedule: Schedule::new(&config.limits, config.timeouts.failure),
            full_shards: Vec::new(),
            received_count: 0,
            controller: Controller::recover(now.monotonic, &recovered.consensus_entries, &config)?,
            reporter: Reporter::default(),
            detector: FailureDetector::new(config.timeouts.failure),
            load: LoadMeter::default(),
            crashes: Crashes::recover(now.monotonic, recovered.crashes),
            has_prompt_saves: false,
            discarded_turns: BTreeMap::new(),
            is_report_due: true,
            sessions: BTreeMap::new(),
            client_context: TurnContext::default(),
            run: RunState::default(),
            limits: pause::AppliedLimits::default(),
            run_changed_at: now.monotonic,
            description: RunDescription::default(),
            early_lanes: EarlyLanes::default(),
            state_filter: |_| false,
            portability_period: 0,
            table_observer: None,
            paused_batches: Vec::new(),
            client_queues: BTreeMap::new(),
            snapshots: BTreeMap::new(),
            imports: BTreeMap::new(),
            tick_timer: TickTimer::new(now.monotonic),
            pending_inputs: PendingInputs::default(),
            is_control_write: false,
            deadline: now.monotonic,
            witness_deadline: Instant::NEVER,
            write_deadline: Instant::NEVER,
            outputs: VecDeque::new(),
            config,
        };
        if node.shards.iter_ids().next().is_some() {
            node.schedule.handle_restart();
        }
        node.apply_table();
        Ok(node)
    }

    /// Makes the node reject nodes with other code. Call it before the first input.
    pub fn set_code(&mut self, code: NodeCode) {
        self.crashes.set_code_id(&code.version.id, &mut self.storage);
        self.links.set_code(code);
    }

    pub fn set_time(&mut self, now: Now) {
        self.now = self.now.max(now.monotonic);
        self.wall_time = now.wall;
        self.detect_clock_step(now);
    }

    /// Reports how long [`Node::recover`] took. After a restart of all nodes, the controller waits
    /// that much longer for the others, whose journals have similar sizes.
    pub fn set_recovery_duration(&mut self, duration: Duration) {
        self.controller.recovery_duration = duration;
    }

    /// Registers an inbound connection.
    pub fn accept_connection(&mut self) -> ConnectionId {
        self.links.accept_connection(self.now)
    }

    pub fn handle_network_event(&mut self, event: NetworkEvent) {
        let Self { now, links, .. } = self;
        match event {
            NetworkEvent::Drained { connection, byte_count } => {
                self.pending_inputs.needs_full_flush |= self.handle_drained(connection, byte_count);
            }
            NetworkEvent::Connected { connection } => links.handle_connected(connection),
            NetworkEvent::Receiving { connection } => links.handle_receiving(*now, connection),
            NetworkEvent::Closed { connection, reason } => {
                self.pending_inputs.needs_full_flush = true;
                links.handle_closed(connection, &reason)
            }
            NetworkEvent::Received { connection, frame } => {
                return self.handle_frame(connection, (&frame).into());
            }
        }
        self.handle_link_events();
    }

    /// Like [`NetworkEvent::Received`], for a frame that may be in a buffer of the transport.
    pub fn handle_frame(&mut self, connection: ConnectionId, frame: FrameBytes<'_>) {
        let table = self.tables.table.as_ref();
        let origin = self.links.identify_frame(self.now, connection, &frame, table);
        self.pending_inputs.needs_full_flush |=
            !self.is_joined || !matches!(origin, Some(Origin::Peer(_)));
        let result = match origin {
            Some(Origin::Peer(peer)) => self.handle_peer_frame(peer, frame),
            Some(Origin::Control(peer)) => self.handle_control_frame(peer, frame),
            Some(Origin::Client) => self.receive_client_frame(connection, frame),
            None => Ok(()),
        };
        if let Err(error) = result {
            self.reject_connection(connection, error);
        }
        self.handle_link_events();
    }

    /// Like [`NetworkEvent::Drained`]. Returns false if the node has no use for a flush.
    pub fn handle_drained(&mut self, connection: ConnectionId, byte_count: usize) -> bool {
        self.links.sender.handle_drained(connection, byte_count)
    }

    /// Takes back a frame that the transport has written, to reuse its storage.
    pub fn recycle_frame(&mut self, frame: Frame) {
        self.links.sender.recycle_frame(frame);
    }

    /// Reports that the outstanding [`Output::Write`] is durable.
    pub fn handle_journal_synced(&mut self) {
        let write = self.storage.get_pending_write();
        self.speed.record_write(self.now, write);
        if let Some((started_at, byte_count)) = write {
            let micros = (self.now - started_at).as_micros();
            tracing::trace!(target: STEP_TRACE, now = self.now.0, micros, byte_count, "write");
            self.schedule.record_write_duration(self.now - started_at);
        }
        self.storage.handle_synced(self.now);
        let durable_end = self.storage.get_durable_end();
        // A lent shard learns of it at its next flush.
        self.shards.activate(|summary| summary.has_unsynced_update);
        let shards = self.shards.list_active_ids();
        for &shard in &shards {
            self.update_replica(shard, |replica| replica.handle_synced(durable_end));
        }
        self.pending_inputs.shards.extend(shards);
        self.pending_inputs.has_commit_input = true;
        self.pending_inputs.needs_full_flush |= self.is_control_write;
    }

    /// The turns of a lent shard do not count.
    pub fn has_ready_turn(&self) -> bool {
        self.admission.is_some() && self.shards.has_ready_turn(&self.config.limits)
    }

    /// Fills `batch` and returns true if an actor is ready. It can return false after
    /// `has_ready_turn`, if what had arrived needs no turn. Any number of batches may be in progress.
    #[inline]
    pub fn start_turns(&mut self, batch: &mut TurnBatch) -> bool {
        let Some(admission) = &self.admission else { return false };
        self.pending_inputs.needs_full_flush = true;
        // Only the crash of a single turn names its actor.
        let (limits, may_batch) = (&self.config.limits, !self.crashes.has_suspects());
        let has_started =
            self.shards.start_turns(self.wall_time, limits, admission, may_batch, batch)
                && (may_batch || self.admit_turn(batch));
        self.meter.running_batch_count += usize::from(has_started);
        has_started
    }

    /// Lets each shard that starts later record its turns at once while it has few. That helps only a
    /// driver whose handlers can run long.
    pub fn enable_prompt_saves(&mut self) {
        self.has_prompt_saves = true;
    }

    /// Takes the effects of turns that have run. They are dropped if their shard has moved, or
    /// if the table no longer allows them.
    #[inline]
    pub fn finish_turns(&mut self, batch: &mut TurnBatch) {
        self.pending_inputs.needs_full_flush = true;
        self.meter.running_batch_count = self.meter.running_batch_count.saturating_sub(1);
        if !self.run.is_running() && self.try_pause_batch(batch) {
            return;
        }
        let (now, owner) = (self.get_now(), batch.get_turns()[0].owner);
        let suspects = self.crashes.has_suspects().then(|| self.crashes.list_survivors(batch));
        let mut summaries = std::mem::take(&mut self.turn_summaries);
        match self.shards.get_owner(owner) {
            Some((host, log))
                if pause::allows_turns(self.tables.table.as_ref(), batch, log)
                    || planted_bug!(CheckpointTurnSurvivesPause) =>
            {
                host.finish_turns(now, &self.config.limits, log, batch, |turn, host| {
                    summaries.push(TurnSummary::new(turn, Some(host)));
                });
            }
            mut owner => {
                let has_owner = owner.is_some();
                for turn in batch.get_turns() {
                    summaries.push(TurnSummary::new(turn, None));
                    turn.behavior = None;
                    owner.iter_mut().for_each(|(host, _)| host.discard_turn(turn));
                }
                if !has_owner {
                    self.finish_discarded_turns(batch);
                }
            }
        }
        summaries.drain(..).for_each(|summary| self.record_summary(&summary));
        self.turn_summaries = summaries;
        if let Some(suspects) = suspects.filter(|_| self.run.is_running()) {
            self.record_survivors(suspects, batch);
        }
    }

    /// Drain after each [`Node::flush`].
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front().or_else(|| self.links.sender.poll_command().map(Output::Network))
    }

    /// Returns when to flush again if nothing else happens. Valid after [`Node::flush`].
    pub fn get_deadline(&self) -> Instant {
        self.deadline.min(self.witness_deadline).min(self.write_deadline)
    }

    /// Returns for how long a round's frames may stay unread, because so many others are missing.
    /// Valid after [`Node::flush`].
    pub fn get_deferral_time(&self) -> Duration {
        self.schedule.get_deferral_time(self.now, self.received_count)
    }

    /// Returns the last monotonic time that the node was given.
    pub fn get_time(&self) -> Instant {
        self.now
    }

    pub fn get_table(&self) -> Option<&Table> {
        self.tables.table.as_ref()
    }

    pub fn get_status(&self) -> NodeStatus {
        NodeStatus {
            node_id: self.config.node_id,
            incarnation: self.config.incarnation,
            application: self.application.version.clone(),
            is_joined: self.is_joined,
            is_controller_leader: self.controller.is_leader(),
            controller_voters: self.controller.get_durable_voters(),
            awaited_voters: self.controller.list_awaited_voters(&self.tables),
            is_table_durable: self.storage.is_table_durable(),
            has_durable_conflict: self.tables.has_conflict() && self.storage.is_table_durable(),
            conflict_members: self.list_conflict_members(),
            awaited_addresses: self.controller.list_awaited_addresses(),
            declared_addresses: self.controller.list_declared_addresses(),
            reachable_peers: match self.get_table() {
                Some(table) if table.controllers.contains(&self.config.node_id) => {
                    self.links.list_reachable_peers(self.now)
                }
                _ => Vec::new(),
            },
            conflicting_generations: (self.tables.table.iter())
                .flat_map(|table| self.tables.conflicts.list_generations(table))
                .collect(),
            complete_shards: self.list_complete_shards(),
            has_lost_writes: self.evidence.has_lost_writes(),
            has_lost_commit: !self.is_joined && self.reporter.has_lost_commit(),
            table_version: self.tables.get_version(),
            journal_bytes: self.storage.get_retained_bytes(),
            link_traffic: self.links.sender.get_traffic(),
            retransmitted_count: self.outbox.get_retransmitted_count(),
            metrics: Box::new(self.get_metrics()),
            shards: (self.shards.iter())
                .filter_map(|local| {
                    let (host, replica) = (local.host.as_ref()?, &local.replica);
                    let standby_lag = replica.get_standby_lag(self.now);
                    Some(host.get_status(
                        &replica.copy.log,
                        replica.get_commit_index(),
                        standby_lag,
                    ))
                })
                .collect(),
        }
    }

    /// Whether turns are ready, or running under a loan.
    fn is_busy(&self) -> bool {
        self.has_ready_turn() || self.shards.has_loan()
    }

    #[inline]
    fn get_now(&self) -> Now {
        Now { monotonic: self.now, wall: self.wall_time }
    }

    fn reject_connection(&mut self, connection: ConnectionId, error: DecodeError) {
        tracing::warn!(%error, "closed a connection");
        self.links.close_connection(connection);
    }

    fn handle_link_events(&mut self) {
        while let Some(event) = self.links.events.pop_front() {
            self.pending_inputs.needs_full_flush = true;
            match event {
                LinkEvent::Reset(peer) => {
                    self.fenced_peers.remove(&peer);
                    self.outbox.handle_link_reset(peer);
                    self.early_lanes.handle_link_reset(peer);
                    self.evidence.handle_link_reset(peer);
                    self.witness_requests.handle_link_reset(peer);
                    self.speed.handle_link_reset(peer);
                    self.clocks.discard_sample(peer);
                    self.deferred_acks.retain(|ack| ack.peer != peer);
                    self.probes.retain(|_, (_, prober, _)| *prober != peer);
                    for local in self.shards.iter_mut() {
                        local.replica.handle_link_reset(peer);
                        if let Some(host) = &mut local.host {
                            host.handle_link_reset(peer);
                        }
                    }
                }
                LinkEvent::PeerExited(peer) => {
                    self.controller.handle_peer_failure(self.now, peer);
                    self.reporter.expire_suspects();
                    self.is_report_due = true;
                }
                LinkEvent::DialAnswered(address, hello) => {
                    self.controller.handle_dial_answer(&self.tables, address, &hello)
                }
                LinkEvent::OtherCreationAnswered(address) => {
                    self.controller.handle_other_creation(&self.tables, &address)
                }
                LinkEvent::SeedAddressesReceived(hello, addresses) => {
                    self.controller.handle_seed_addresses(&self.tables, &hello, &addresses)
                }
                LinkEvent::ClientClosed(connection) => {
                    self.client_queues.remove(&connection);
                    self.close_session(connection);
                    self.discard_responses(connection);
                    self.discard_snapshots(|other, _| other == connection);
                }
            }
        }
    }
}
