//! One simulated cluster with its clients, and the interface of scripted scenarios.
//!
//! Nodes, machines and clients are named by index. Every method that lets time pass runs the
//! checkers, and returns the first violation.

mod checkpoints;
mod commands;
mod conflicts;
mod convergence;
mod creation_record;
mod fault;
pub(crate) mod observation;
mod operator;
pub(crate) mod pings;
mod step_models;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use seqmail_core::client::OperationId;
use seqmail_core::config::Limits;
use seqmail_core::format::client::Administration;
use seqmail_core::id::{ActorId, NodeId, ShardId};
use seqmail_core::metrics::WorkCounts;
use seqmail_core::node::Node;
use seqmail_core::placement::{Assignment, Table};
use seqmail_core::status::{ActorFault, NodeStatus};
use seqmail_core::time::Instant;
use seqmail_core::turn::Application;

use self::commands::Command;
use self::creation_record::CreationRecord;
pub use self::fault::{Fault, Slowdown};
use self::operator::Operator;
use crate::checker::bounds::Bounds;
use crate::checker::growth::GrownShards;
use crate::checker::history::SendOutcome;
use crate::checker::tables::TableChecker;
use crate::checker::{Violation, ensure, violation};
use crate::checkpoint_process::CheckpointProcess;
use crate::client_process::ClientProcess;
use crate::config::WorldConfig;
use crate::disk::DiskImage;
use crate::network::{HostId, Network};
use crate::node_process::NodeProcess;
use crate::payload::MessageId;
use crate::random::{Rng, millis};
use crate::scheduler::{Event, Scheduler};
use crate::shared_file::FileHandle;
use crate::workload::reduction::REDUCER_GROUP;
use crate::workload::steps::STEP_GROUP;
use crate::workload::{GRAPH_GROUP, HASH_GROUP, Reaction, SharedWorkload};

pub(crate) const CLUSTER_ID: u64 = 0x5e9;
/// How often the bounds are checked, and the administrator resumes actors and drains nodes.
const INSPECTION_INTERVAL: Duration = millis(250);
/// The longest wait of `run_until`. Recovery from any fault takes a small part of it.
pub(crate) const WAIT_TIMEOUT: Duration = Duration::from_secs(90);

pub struct World {
    environment: Environment,
    nodes: Vec<NodeProcess>,
    clients: Vec<ClientProcess>,
    /// A client without a name, which no fault targets.
    administrator: ClientProcess,
    operator: Operator,
    checkpoints: Option<CheckpointProcess>,
    commands: Vec<Command>,
    faults: Vec<Fault>,
    destroyed_machines: Vec<usize>,
    drain_operations: BTreeMap<NodeId, (bool, OperationId)>,
    table_watch: Option<OperationId>,
    resume_operations: BTreeMap<ActorId, OperationId>,
    /// Those that any node has held. Their messages stay in the outboxes after a hold has ended.
    held_recipients: BTreeSet<ActorId>,
    grown_shards: GrownShards,
    next_inspection_time: Instant,
    fault_count: usize,
}

/// What the processes of a world share.
pub(crate) struct Environment {
    pub config: WorldConfig,
    pub rng: Rng,
    pub scheduler: Scheduler,
    pub network: Network,
    pub workload: SharedWorkload,
    pub application: Arc<Application>,
    pub seed_addresses: Vec<String>,
    /// The machine index of each node.
    pub node_machines: Vec<usize>,
    pub creation_record: CreationRecord,
    /// The checkpoint that is being written or restored.
    pub shared_file: FileHandle,
    tables: TableChecker,
}

/// How much a run did. Two runs with equal totals had the same events, frames and disk writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub digest: u64,
    pub simulated_time: Duration,
    pub fault_count: usize,
    pub table_version: u64,
    pub turn_count: usize,
    pub delivery_count: usize,
    pub checkpoint_count: usize,
    pub work_counts: WorkCounts,
}

impl World {
    /// Returns a world in which nothing runs until `create_cluster`.
    pub fn new(config: WorldConfig) -> Self {
        let mut rng = Rng::with_seed(config.seed);
        let workload = SharedWorkload::new(config.workload.clone(), rng.fork());
        workload.lock().is_inbox_small =
            config.limits.shard_inbox_bytes < Limits::default().shard_inbox_bytes;
        workload.lock().full_mailbox_bytes =
            config.get_max_acknowledgement_batch_bytes().min(config.limits.shard_inbox_bytes / 4);
        let mut environment = Environment {
            scheduler: Scheduler::default(),
            network: Network::new(config.network.clone(), rng.fork()),
            application: Arc::new(workload.build_application()),
            workload,
            seed_addresses: Vec::new(),
            node_machines: Vec::new(),
            shared_file: FileHandle::default(),
            creation_record: CreationRecord::default(),
            tables: TableChecker::default(),
            config: config.clone(),
            rng,
        };
        let nodes: Vec<_> = (config.node_counts.iter().enumerate())
            .flat_map(|(machine_index, count)| std::iter::repeat_n(machine_index, *count))
            .enumerate()
            .map(|(index, machine_index)| NodeProcess::new(index, machine_index, &mut environment))
            .collect();
        environment.seed_addresses = nodes.iter().map(|node| node.address.clone()).collect();
        let clients = (0..config.client_count)
            .map(|index| ClientProcess::new(Some(format!("client{index}")), &mut environment))
            .collect();
        Self {
            administrator: ClientProcess::new(None, &mut environment),
            environment,
            nodes,
            clients,
            operator: Operator::default(),
            checkpoints: None,
            commands: Vec::new(),
            faults: Vec::new(),
            destroyed_machines: Vec::new(),
            drain_operations: BTreeMap::new(),
            table_watch: None,
            resume_operations: BTreeMap::new(),
            held_recipients: BTreeSet::new(),
            grown_shards: GrownShards::default(),
            next_inspection_time: Instant(0),
            fault_count: 0,
        }
    }

    /// Starts every process, creates the cluster, and runs until it is redundant.
    pub fn create_cluster(&mut self) -> Result<(), Violation> {
        self.start_creation()?;
        self.finish_creation()?;
        self.wait_until_redundant()
    }

    /// Starts every process and the creation, so that faults can interrupt it.
    pub fn start_creation(&mut self) -> Result<(), Violation> {
        self.apply_faults()?;
        self.request_creation();
        Ok(())
    }

    pub fn finish_creation(&mut self) -> Result<(), Violation> {
        self.run_until("the cluster is created", Self::is_administrator_idle)
    }

    /// Starts to declare a random map for the graph-placed actors. Until then, sends to them are
    /// refused and reads of them wait.
    pub fn place_graph(&mut self) {
        let shard_count = self.get_table().shard_map.shard_count;
        let Environment { config, rng, .. } = &mut self.environment;
        let shards = (0..config.workload.actor_count).map(|_| ShardId(rng.u16(..shard_count)));
        let shards = shards.collect();
        self.place_graph_by(shards);
    }

    /// Like `place_graph`, with the shard of each key.
    pub fn place_graph_by(&mut self, shards: Vec<ShardId>) {
        let change = Administration::PlaceGraph { group: GRAPH_GROUP, shards: shards.into() };
        self.administrator.start_operation(&mut self.environment, |core| core.administer(change));
    }

    /// Starts or stops the random load: client sends and reads, and the handlers' sends and timers.
    pub fn set_load(&mut self, is_generating: bool) {
        self.environment.workload.lock().is_generating = is_generating;
    }

    /// Makes a client send to the first actor of `route`, which forwards along the rest of it.
    pub fn send(&mut self, client_index: usize, route: &[ActorId]) -> MessageId {
        self.send_reaction(client_index, route[0], Reaction::Forward(route[1..].to_vec()))
    }

    /// Makes a client send a message to which `recipient` has `reaction`.
    pub fn send_reaction(
        &mut self,
        client_index: usize,
        recipient: ActorId,
        reaction: Reaction,
    ) -> MessageId {
        self.clients[client_index].send(recipient, reaction, &mut self.environment)
    }

    /// Makes a client start a read. Its result goes to the checkers.
    pub fn start_read(&mut self, client_index: usize, actor: ActorId) {
        self.clients[client_index].read_states(vec![actor], &mut self.environment);
    }

    /// Like `send`, and runs until the client is told that the message is accepted.
    pub fn send_and_wait(
        &mut self,
        client_index: usize,
        route: &[ActorId],
    ) -> Result<(), Violation> {
        let id = self.send(client_index, route);
        self.run_until("a send is accepted", |world| world.get_outcome(id) == SendOutcome::Accepted)
    }

    /// Returns a new actor that lives in `shard`.
    pub fn add_actor(&mut self, shard: ShardId) -> ActorId {
        let mut workload = self.environment.workload.lock();
        let actor = (workload.config.actor_count..)
            .map(|key| ActorId { group: HASH_GROUP, key })
            .find(|id| workload.shard_map.get_shard(*id) == shard && !workload.actors.contains(id))
            .expect("every shard has hashed keys");
        workload.actors.push(actor);
        actor
    }

    /// Starts a node with an empty disk on a new or existing machine, and returns its index.
    /// Processes that start later have it in their cluster file.
    pub fn add_node(&mut self, machine_index: usize) -> Result<usize, Violation> {
        let node = NodeProcess::new(self.nodes.len(), machine_index, &mut self.environment);
        self.environment.seed_addresses.push(node.address.clone());
        self.nodes.push(node);
        self.apply_faults()?;
        Ok(self.nodes.len() - 1)
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        self.run_for_at_most(duration, |_| false).map(drop)
    }

    /// Runs until `condition`, which is tested after every event. It is a violation if it never holds.
    pub fn run_until(
        &mut self,
        description: &str,
        condition: impl FnMut(&Self) -> bool,
    ) -> Result<(), Violation> {
        let is_met = self.run_for_at_most(WAIT_TIMEOUT, condition)?;
        ensure!(is_met, Liveness, "waited {WAIT_TIMEOUT:?} until {description}");
        Ok(())
    }

    /// Runs until `condition` holds or `duration` has passed, and returns whether it holds.
    pub fn run_for_at_most(
        &mut self,
        duration: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let end = self.get_time() + duration;
        while !condition(self) {
            match self.environment.scheduler.pop_event(end.min(self.next_inspection_time)) {
                Some(event) => self.handle_event(event)?,
                None if self.get_time() >= end => return Ok(false),
                None => self.inspect()?,
            }
        }
        Ok(true)
    }

    pub fn get_config(&self) -> &WorldConfig {
        &self.environment.config
    }

    pub fn get_time(&self) -> Instant {
        self.environment.scheduler.get_time()
    }

    /// Returns the newest table that any node has held. Panics before `create_cluster`.
    pub fn get_table(&self) -> &Table {
        self.environment.tables.get_newest().expect("the cluster has been created")
    }

    pub fn get_assignment(&self, shard: ShardId) -> &Assignment {
        &self.get_table().assignments[shard.to_index()]
    }

    /// Returns the index of the primary of the actor's shard. Panics if there is none.
    pub fn get_primary(&self, actor: ActorId) -> usize {
        let shard = self.get_table().shard_map.get_shard(actor);
        self.get_replicas(shard)[0].expect("the shard has a primary")
    }

    /// Returns the indexes of the shard's primary, backup and standby in the newest table.
    pub fn get_replicas(&self, shard: ShardId) -> [Option<usize>; 3] {
        let Assignment { primary, backup, standby, .. } = self.get_assignment(shard);
        [primary, backup, standby].map(|node_id| self.find_node((*node_id)?))
    }

    /// Returns the index of the node whose disk has `node_id`, unless that disk is gone.
    pub fn find_node(&self, node_id: NodeId) -> Option<usize> {
        self.iter_surviving_nodes().find(|index| self.get_node_id(*index) == node_id)
    }

    /// Returns a node that believes that it leads the controller.
    pub fn find_leader(&self) -> Option<usize> {
        let is_leader = |index: &usize| {
            self.get_status(*index).is_some_and(|status| status.is_controller_leader)
        };
        self.iter_surviving_nodes().find(is_leader)
    }

    /// Iterates over the nodes whose machine has not been destroyed.
    pub fn iter_surviving_nodes(&self) -> impl Iterator<Item = usize> {
        let is_surviving =
            |node: &&NodeProcess| !self.destroyed_machines.contains(&node.machine_index);
        self.nodes.iter().filter(is_surviving).map(|node| node.index)
    }

    /// Returns the number of nodes that the world has ever had.
    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_node_id(&self, node_index: usize) -> NodeId {
        self.nodes[node_index].disk.image.node_id
    }

    pub fn get_machine(&self, node_index: usize) -> usize {
        self.nodes[node_index].machine_index
    }

    pub fn get_node_host(&self, node_index: usize) -> HostId {
        self.nodes[node_index].host
    }

    pub fn get_client_host(&self, client_index: usize) -> HostId {
        self.clients[client_index].host
    }

    pub fn get_administrator_host(&self) -> HostId {
        self.administrator.host
    }

    /// Returns an actor that has a shard only after `place_graph`.
    pub fn get_graph_actor(&self) -> ActorId {
        let workload = self.environment.workload.lock();
        let actor = workload.actors.iter().find(|actor| actor.group == GRAPH_GROUP);
        *actor.expect("the workload has at least 4 actors")
    }

    pub fn get_client_actor(&self, client_index: usize) -> ActorId {
        self.clients[client_index].get_actor()
    }

    /// Returns `None` while the node's process is down.
    pub fn get_status(&self, node_index: usize) -> Option<NodeStatus> {
        self.nodes[node_index].get_node().map(Node::get_status)
    }

    pub fn get_outcome(&self, message: MessageId) -> SendOutcome {
        self.environment.workload.lock().history.get_outcome(message)
    }

    /// Returns how many turns of `actor` are known to have committed.
    pub fn get_confirmed_turn_count(&self, actor: ActorId) -> usize {
        self.environment.workload.lock().history.get_confirmed_turn_count(actor)
    }

    /// Whether the client has no send, read or removal of messages outstanding.
    pub fn is_client_idle(&self, client_index: usize) -> bool {
        self.clients[client_index].find_pending_work().is_none()
    }

    pub fn is_administrator_idle(&self) -> bool {
        self.administrator.find_pending_work().is_none()
    }

    pub fn get_totals(&self) -> Totals {
        let (turn_count, delivery_count) = self.environment.workload.lock().history.get_totals();
        let mut work_counts = WorkCounts::default();
        self.nodes.iter().for_each(|node| work_counts += node.get_work_counts());
        Totals {
            work_counts,
            digest: self.environment.scheduler.get_digest(),
            simulated_time: self.get_time() - Instant(0),
            fault_count: self.fault_count,
            table_version: self
                .environment
                .tables
                .get_newest()
                .map_or(0, |table| table.count_changes_since(0)),
            turn_count,
            delivery_count,
            checkpoint_count: self
                .checkpoints
                .as_ref()
                .map_or(0, |process| process.checkpoint_count),
        }
    }

    pub(crate) fn draw_actor(&mut self) -> ActorId {
        self.environment.workload.lock().draw_actor()
    }

    fn handle_event(&mut self, event: Event) -> Result<(), Violation> {
        let environment = &mut self.environment;
        match event {
            Event::Deliver(socket) => {
                environment.network.deliver(&mut environment.scheduler, socket)
            }
            Event::ConnectTimeout(socket) => {
                environment.network.handle_connect_timeout(&mut environment.scheduler, socket);
            }
            Event::Poll(host) => {
                if let Ok(index) = self.nodes.binary_search_by_key(&host, |node| node.host) {
                    self.nodes[index].poll(environment)?;
                    self.answer_pings(index);
                    if let Some(node) = self.nodes[index].get_node() {
                        self.held_recipients.extend(node.iter_held_recipients());
                        self.grown_shards.record_growth(node, self.get_node_id(index));
                    }
                    return Ok(());
                }
                if let Some(process) = self.checkpoints.as_mut().filter(|other| other.host == host)
                {
                    return process.poll(environment);
                }
                let client = self.clients.iter_mut().find(|client| client.host == host);
                client.unwrap_or(&mut self.administrator).poll(environment)?;
            }
        }
        Ok(())
    }

    fn inspect(&mut self) -> Result<(), Violation> {
        self.next_inspection_time = self.get_time() + INSPECTION_INTERVAL;
        for index in 0..self.nodes.len() {
            let Some(status) = self.get_status(index) else { continue };
            if self.environment.workload.lock().model_run.is_some() {
                step_models::check_suspensions(&status)?;
            }
            self.check_bounds(index, &status)?;
            for fault in status.shards.into_iter().flat_map(|shard| shard.faults) {
                let ActorFault::Suspended { actor, .. } = fault else {
                    return Err(violation!(ExactlyOnce, "node {index} reports {fault:?}"));
                };
                self.resume_actor(actor);
            }
        }
        self.update_drains();
        self.retry_commands();
        self.run_operator()
    }

    fn check_bounds(&mut self, index: usize, status: &NodeStatus) -> Result<(), Violation> {
        let node = self.nodes[index].get_node().expect("a node with a status is running");
        let (bounds, mut drained_shards) = (self.get_bounds(), Vec::new());
        bounds.check_node(status, self.nodes[index].disk.get_allocated_bytes())?;
        for shard in &status.shards {
            bounds.check_inbox(shard, self.grown_shards.has_growth(node, shard.shard))?;
            if shard.uncommitted_records == 0 && bounds.check_inbox(shard, false).is_ok() {
                drained_shards.push(shard.shard);
            }
        }
        if let Some(table) = self.environment.tables.get_newest() {
            for shard in drained_shards {
                self.grown_shards.record_drain(node, shard, table);
            }
        }
        Ok(())
    }

    fn get_bounds(&self) -> Bounds<'_> {
        let workload = self.environment.workload.lock();
        Bounds {
            config: &self.environment.config,
            node_count: self.nodes.len(),
            actor_count: workload.actors.len() + self.get_config().count_client_mailboxes(),
            sent_bytes: workload.history.get_sent_bytes(),
            shard_map: workload.shard_map.clone(),
            step_senders: [STEP_GROUP, REDUCER_GROUP]
                .map(|group| workload.history.list_senders(group))
                .concat(),
            max_retry_bytes: workload.max_retry_bytes.clone(),
            model: workload.model_run.as_ref().map(|run| run.traffic.clone()).unwrap_or_default(),
            held_pairs: workload.history.list_pairs(&self.held_recipients),
        }
    }

    fn resume_actor(&mut self, actor: ActorId) {
        let previous = self.resume_operations.get(&actor);
        if !self.faults.contains(&Fault::FailingActor(actor))
            && !self.faults.contains(&Fault::CrashingActor(actor))
            && previous.is_none_or(|operation| !self.administrator.is_outstanding(*operation))
        {
            let operation = self
                .administrator
                .start_operation(&mut self.environment, |core| core.resume(actor));
            self.resume_operations.insert(actor, operation);
        }
    }
}

impl Environment {
    pub fn check_table(&mut self, table: &Table) -> Result<(), Violation> {
        if self.tables.get_newest().is_none_or(|newest| newest.version < table.version) {
            self.workload.lock().shard_map = table.shard_map.clone();
        }
        self.workload.lock().history.record_table(table, |node_id| self.get_machine(node_id));
        self.tables.check_table(table)
    }

    fn get_machine(&self, node_id: NodeId) -> usize {
        self.node_machines[DiskImage::get_node_index(node_id)]
    }
}
