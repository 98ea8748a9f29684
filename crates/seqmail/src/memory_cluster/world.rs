//! Drives the nodes and the clients, as their event loops would with an instant network and disk.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use seqmail_core::config::{ControllerTimeouts, NodeConfig};
use seqmail_core::format::{decode_value, encode_value};
use seqmail_core::id::Incarnation;
use seqmail_core::io::NetworkCommand;
use seqmail_core::node::{Node, Output, Pong};
use seqmail_core::time::{Instant, Now, WallTime};
use seqmail_core::turn::{Application, TurnBatch};

use super::network::{HostId, Network};
use crate::checkpoint::describe_run;
use crate::client::ClientDriver;
use crate::context::to_wall_time;
use crate::query::{BlockedFile, Query, StateQuery};
use crate::{ActorId, App, ClusterFile, NodeId, NodeOptions, Usage, clock};

/// The simulated duration of a pass that has work.
const PASS_DURATION: Duration = Duration::from_micros(20);
/// Lets clients be served while turns keep coming.
const MAX_BATCHES_PER_PASS: usize = 1024;

pub(super) struct World {
    /// Set until the first `MemoryCluster::continue_turns`, and by each failed turn.
    pub are_turns_held: bool,
    pub batch_count: u64,
    /// The turns of all others stay in progress forever.
    pub only_actor: Option<ActorId>,
    app: App,
    application: Arc<Application>,
    addresses: Vec<String>,
    nodes: Vec<Node>,
    clients: BTreeMap<HostId, ClientDriver>,
    next_client_id: HostId,
    network: Network,
    batch: TurnBatch,
    time: Instant,
    wall_origin: WallTime,
}

pub(super) struct Pass {
    pub time: Instant,
    pub has_client_event: bool,
    pub error: Option<String>,
}

impl World {
    pub fn new(app: &App, file: &ClusterFile, options: &NodeOptions) -> Self {
        let (application, addresses) = (Arc::new(app.build_application()), file.get_addresses());
        let now = Now { monotonic: Instant(0), wall: to_wall_time(SystemTime::now()) };
        let start_node = |(number, address): (u64, &String)| {
            let config = NodeConfig {
                cluster_id: file.get_cluster_id(),
                node_id: NodeId(number),
                incarnation: Incarnation(number),
                address: address.clone(),
                machine: format!("machine-{number}"),
                rack: None,
                seed_addresses: addresses.to_vec(),
                limits: options.limits.clone(),
                timeouts: options.timeouts.clone(),
                controller_timeouts: ControllerTimeouts::for_failure_timeout(
                    options.timeouts.failure,
                ),
            };
            let node = Node::recover(config, application.clone(), Vec::new(), now);
            let mut node = node.expect("an empty journal is valid");
            node.set_description(describe_run(app, options, &[], app.formats.clone()));
            node
        };
        Self {
            are_turns_held: true,
            batch_count: 0,
            only_actor: None,
            app: app.clone(),
            nodes: (1..).zip(addresses).map(start_node).collect(),
            application,
            addresses: addresses.to_vec(),
            clients: BTreeMap::new(),
            next_client_id: addresses.len(),
            network: Network::default(),
            batch: TurnBatch::default(),
            time: now.monotonic,
            wall_origin: now.wall,
        }
    }

    pub fn add_client(&mut self, client: ClientDriver) {
        self.clients.insert(self.next_client_id, client);
        self.next_client_id += 1;
    }

    pub fn find_next_wakeup(&mut self) -> Option<Duration> {
        let due = self.nodes.iter_mut().filter_map(Node::find_next_wakeup).min()?;
        Some(Duration::from_micros(due.saturating_sub(self.wall_origin + self.time.0)))
    }

    /// Polls every node and client once. If none has work, the time then skips to `deadline` at most.
    pub fn run_pass(&mut self, mut deadline: Instant) -> Pass {
        let (mut error, mut has_client_event) = (None, false);
        for index in 0..self.nodes.len() {
            deadline = deadline.min(self.poll_node(index, &mut error));
        }
        for host in Vec::from_iter(self.clients.keys().copied()) {
            let mut commands = Vec::new();
            match self.clients[&host].poll_core(self.network.take_events(host), &mut commands) {
                Some(poll) => {
                    deadline = deadline.min(poll.deadline);
                    has_client_event |= poll.has_changed;
                    commands.into_iter().for_each(|command| self.execute_command(host, command));
                }
                None => {
                    self.clients.remove(&host);
                    self.network.remove_host(host);
                }
            }
        }
        let is_idle = !has_client_event && error.is_none() && !self.network.has_events();
        self.time = (self.time + PASS_DURATION).max(if is_idle { deadline } else { self.time });
        Pass { time: self.time, has_client_event, error }
    }

    /// Returns when the node has work again.
    fn poll_node(&mut self, index: usize, error: &mut Option<String>) -> Instant {
        let (node, wall) = (&mut self.nodes[index], self.wall_origin + self.time.0);
        node.set_time(Now { monotonic: self.time, wall });
        self.network.take_events(index).into_iter().for_each(|it| node.handle_network_event(it));
        clock::run_at_wall_time(wall, || *error = self.run_turns(index).or(error.take()));
        self.nodes[index].flush();
        let mut needs_flush = false;
        for output in Vec::from_iter(std::iter::from_fn(|| self.nodes[index].poll_output())) {
            needs_flush |= !matches!(output, Output::Network(_));
            self.handle_output(index, output);
        }
        let node = &self.nodes[index];
        let has_turn = !self.are_turns_held && node.has_ready_turn();
        if needs_flush || has_turn { self.time } else { node.get_deadline() }
    }

    /// Returns the description of a failed turn.
    fn run_turns(&mut self, index: usize) -> Option<String> {
        let (node, batch, mut error) = (&mut self.nodes[index], &mut self.batch, None);
        for _ in 0..MAX_BATCHES_PER_PASS {
            if self.are_turns_held || !(node.has_ready_turn() && node.start_turns(batch)) {
                break;
            }
            if self.only_actor.is_some_and(|actor| batch.iter_actors().all(|it| it != actor)) {
                *batch = TurnBatch::default();
                continue;
            }
            self.batch_count += 1;
            batch.run(&self.application, &AtomicBool::new(false));
            if let Some((actor, text)) = batch.find_failure() {
                error = Some(format!("actor {}: {text}", self.app.format_address(actor)));
                self.are_turns_held = true;
            }
            node.finish_turns(batch);
        }
        batch.release_buffers();
        error
    }

    fn handle_output(&mut self, index: usize, output: Output) {
        let node = &mut self.nodes[index];
        match output {
            Output::Network(command) => self.execute_command(index, command),
            // No node restarts, so nothing reads a journal.
            Output::Write(_) => node.handle_journal_synced(),
            // The client then does the I/O.
            Output::File(job) => {
                let file = Err::<io::Cursor<Vec<u8>>, _>(io::ErrorKind::Unsupported.into());
                node.handle_finished_file_job(job.run(file));
            }
            Output::Convert(mut job) => {
                job.run(&self.application);
                node.handle_finished_conversion(*job);
            }
            Output::Ping { incarnation, .. } => {
                node.handle_pong(Pong { incarnation, is_computing: false })
            }
            Output::Query { connection, request_id, body } => {
                node.answer_query(connection, request_id, answer_query(&self.app, &body));
            }
        }
    }

    fn execute_command(&mut self, host: HostId, command: NetworkCommand) {
        match command {
            NetworkCommand::Connect { connection, address } => {
                let index = self.addresses.iter().position(|other| *other == address);
                let index = index.expect("every address is that of a node");
                let remote = (index, self.nodes[index].accept_connection());
                self.network.connect_ends((host, connection), remote);
            }
            NetworkCommand::Send { connection, frame } => {
                self.network.send_frame((host, connection), frame);
            }
            NetworkCommand::Close { connection } => {
                self.network.close_connection((host, connection));
            }
            NetworkCommand::SetDeferrable { .. } => {}
        }
    }
}

fn answer_query(app: &App, body: &[u8]) -> Bytes {
    let handler = app.query_handler.application.as_ref();
    let answer = match decode_value(body) {
        Ok(Query::Usage) => encode_value(&(Usage::default(), None::<BlockedFile>)),
        Ok(Query::Application(body)) => handler.map(|answer| answer(&body)).unwrap_or_default(),
        Ok(Query::ProcessCheck | Query::State(StateQuery::CheckEvents)) => {
            encode_value(&Ok::<(), String>(()))
        }
        Ok(Query::ReplaceEvents) => encode_value(&Ok::<usize, String>(0)),
        Ok(Query::CheckExtents(..)) => encode_value(&false),
        _ => Vec::new(),
    };
    answer.into()
}
