//! Three nodes and a client, joined by an instant network that passes through an interceptor.
//!
//! Each node is a primary, a backup, a standby and a controller member. An edited message that
//! still decodes may break the cluster, which is not checked. It must not crash or hang a node.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use arbitrary::Arbitrary;
use bytes::Bytes;
use seqmail_core::client::{self, ClientConfig, ClientCore, Event};
use seqmail_core::config::NodeConfig;
use seqmail_core::format::client::Request;
use seqmail_core::format::handshake::Hello;
use seqmail_core::format::{decode_value, encode_value};
use seqmail_core::id::{ConnectionId, Incarnation, NodeId};
use seqmail_core::io::{CloseReason, NetworkCommand, NetworkEvent};
use seqmail_core::node::{Node, Output};
use seqmail_core::time::{Instant, Now};
use seqmail_core::turn::{Application, TurnBatch};

use crate::interceptor::{Interceptor, Mutation, Traffic, is_peer_frame};
use crate::journal::Disk;
use crate::workload::{self, APPLICATION_VERSION, CLIENT_NAME, SHARD_COUNT};

const CLUSTER_ID: u64 = 1;
const ADDRESSES: [&str; 3] = ["a:1", "b:1", "c:1"];
/// The index of the client among the hosts.
const CLIENT: usize = ADDRESSES.len();
const TICK: Duration = Duration::from_millis(50);
/// Message exchanges in one tick.
const MAX_ROUNDS: usize = 16;
/// Lets the last edit reach a takeover, a checkpoint and a standby.
const FINAL_TICK_COUNT: usize = 4;

#[derive(Arbitrary, Debug)]
pub enum Step {
    Mutate(Mutation),
    MutateTwice(Mutation, Mutation),
    RunTick,
    RunTwoTicks,
    /// Restarts a node, so that others take over from what they were sent, and it recovers.
    Restart {
        index: u8,
        should_wipe: bool,
    },
}

pub fn run_cluster(traffic: Traffic, steps: Vec<Step>) {
    let mut cluster = Cluster::start(traffic);
    for step in steps {
        match step {
            Step::Mutate(mutation) => cluster.interceptor.add_mutation(mutation),
            Step::MutateTwice(first, second) => {
                cluster.interceptor.add_mutation(first);
                cluster.interceptor.add_mutation(second);
                cluster.run_ticks(1);
            }
            Step::RunTick => cluster.run_ticks(1),
            Step::RunTwoTicks => cluster.run_ticks(2),
            Step::Restart { index, should_wipe } => {
                cluster.restart_node(usize::from(index) % ADDRESSES.len(), should_wipe);
                cluster.run_ticks(1);
            }
        }
    }
    cluster.run_ticks(FINAL_TICK_COUNT);
}

/// A host's index, and its id of a connection.
type Socket = (usize, ConnectionId);

struct Cluster {
    application: Arc<Application>,
    nodes: Vec<Process>,
    client: ClientCore,
    interceptor: Interceptor,
    /// The other end of each open socket.
    sockets: BTreeMap<Socket, Socket>,
    /// What follows the `Hello` that a socket has received.
    inbound_traffic: BTreeMap<Socket, Traffic>,
    events: VecDeque<(usize, NetworkEvent)>,
    now: Instant,
    tick: u64,
    start_count: u64,
    message_count: usize,
}

struct Process {
    node_id: NodeId,
    node: Node,
    disk: Disk,
}

impl Cluster {
    fn start(traffic: Traffic) -> Self {
        let config = ClientConfig {
            cluster_id: CLUSTER_ID,
            application: Some(APPLICATION_VERSION.to_owned()),
            name: Some(CLIENT_NAME.to_owned()),
            instance: 1,
            seed_addresses: ADDRESSES.map(str::to_owned).to_vec(),
        };
        let mut cluster = Self {
            application: Arc::new(workload::build_application()),
            nodes: Vec::new(),
            client: ClientCore::new(config, Instant::default()),
            interceptor: Interceptor::new(traffic),
            sockets: BTreeMap::new(),
            inbound_traffic: BTreeMap::new(),
            events: VecDeque::new(),
            now: Instant::default(),
            tick: 0,
            start_count: 0,
            message_count: 0,
        };
        cluster.nodes = (0..ADDRESSES.len()).map(|index| cluster.start_node(index, None)).collect();
        cluster.client.create_cluster(Default::default());
        cluster
    }

    /// Like the driver, starts as an empty disk if `previous` is missing or damaged.
    fn start_node(&mut self, index: usize, previous: Option<(NodeId, Disk)>) -> Process {
        self.start_count += 1;
        let (node_id, disk) = previous.unwrap_or((NodeId(self.start_count), Disk::default()));
        let config = NodeConfig {
            cluster_id: CLUSTER_ID,
            node_id,
            incarnation: Incarnation(self.start_count),
            address: ADDRESSES[index].to_owned(),
            machine: index.to_string(),
            rack: None,
            seed_addresses: ADDRESSES.map(str::to_owned).to_vec(),
            limits: workload::build_limits(),
            timeouts: workload::build_timeouts(),
            controller_timeouts: Default::default(),
        };
        match Node::recover(config, self.application.clone(), disk.read_files(), self.get_now()) {
            Ok(node) => Process { node_id, node, disk },
            Err(_) => self.start_node(index, None),
        }
    }

    fn restart_node(&mut self, index: usize, should_wipe: bool) {
        let sockets: Vec<_> =
            self.sockets.keys().filter(|socket| socket.0 == index).copied().collect();
        sockets.into_iter().for_each(|socket| self.close_socket(socket));
        self.events.retain(|(host, _)| *host != index);
        self.inbound_traffic.retain(|socket, _| socket.0 != index);
        let Process { node_id, disk, .. } = &mut self.nodes[index];
        let previous = (!should_wipe).then(|| {
            let edit = |entry| self.interceptor.intercept(Traffic::JournalEntry, entry);
            (*node_id, mem::take(disk).rewrite_entries(*node_id, edit))
        });
        self.nodes[index] = self.start_node(index, previous);
    }

    fn get_now(&self) -> Now {
        Now { monotonic: self.now, wall: self.now.0 }
    }

    fn run_ticks(&mut self, count: usize) {
        for _ in 0..count {
            self.now = self.now + TICK;
            let now = self.get_now();
            self.nodes.iter_mut().for_each(|process| process.node.set_time(now));
            self.client.set_time(self.now);
            if self.client.get_table().is_some() {
                self.tick += 1;
                workload::start_operations(&mut self.client, self.tick, ADDRESSES[0]);
            }
            for _ in 0..MAX_ROUNDS {
                let mut is_active = !self.events.is_empty();
                for _ in 0..self.events.len() {
                    self.deliver_event();
                }
                for index in 0..self.nodes.len() {
                    is_active |= self.run_node(index);
                }
                self.run_client();
                if !is_active && self.events.is_empty() {
                    break;
                }
            }
        }
    }

    /// Returns whether the node wrote to its journal.
    fn run_node(&mut self, index: usize) -> bool {
        let (node, mut batch) = (&mut self.nodes[index].node, TurnBatch::default());
        while node.start_turns(&mut batch) {
            batch.run(&self.application, &AtomicBool::new(false));
            node.finish_turns(&mut batch);
        }
        node.flush();
        let mut has_written = false;
        while let Some(output) = self.nodes[index].node.poll_output() {
            has_written |= matches!(output, Output::Write(_));
            self.handle_output(index, output);
        }
        has_written
    }

    fn handle_output(&mut self, index: usize, output: Output) {
        let Process { node, disk, .. } = &mut self.nodes[index];
        match output {
            Output::Convert(_) => unreachable!("the node has no state filter"),
            Output::Network(command) => self.execute(index, command),
            Output::Ping { .. } => {}
            Output::Write(write) => {
                disk.write(&write);
                node.handle_journal_synced();
            }
            Output::File(job) => {
                let file = std::io::Cursor::new(Vec::new());
                node.handle_finished_file_job(job.run(Ok(file)));
            }
            Output::Query { connection, request_id, body } => {
                node.answer_query(connection, request_id, body);
            }
        }
    }

    fn run_client(&mut self) {
        self.client.flush();
        while let Some(output) = self.client.poll_output() {
            match output {
                client::Output::Network(command) => self.execute(CLIENT, command),
                client::Output::Event(event) => {
                    self.message_count += usize::from(matches!(event, Event::Message(_)));
                    workload::handle_client_event(&mut self.client, &event);
                }
            }
        }
    }

    fn execute(&mut self, host: usize, command: NetworkCommand) {
        match command {
            NetworkCommand::Connect { connection, address } => {
                let Some(index) = ADDRESSES.iter().position(|known| *known == address) else {
                    let event = NetworkEvent::Closed { connection, reason: CloseReason::Refused };
                    return self.events.push_back((host, event));
                };
                let ends =
                    [(host, connection), (index, self.nodes[index].node.accept_connection())];
                self.sockets.extend([(ends[0], ends[1]), (ends[1], ends[0])]);
            }
            NetworkCommand::Send { connection, frame } => {
                let Some(&(peer, peer_connection)) = self.sockets.get(&(host, connection)) else {
                    return;
                };
                let (byte_count, mut frame) = (frame.get_length(), Vec::from(frame.into_bytes()));
                if host == CLIENT {
                    frame = shrink_first_table(frame);
                }
                let frame = frame.into();
                self.events.extend([
                    (peer, NetworkEvent::Received { connection: peer_connection, frame }),
                    (host, NetworkEvent::Drained { connection, byte_count }),
                ]);
            }
            NetworkCommand::SetDeferrable { .. } => {}
            NetworkCommand::Close { connection } => self.close_socket((host, connection)),
        }
    }

    fn close_socket(&mut self, socket: Socket) {
        self.events.retain(|(host, event)| (*host, get_connection(event)) != socket);
        if let Some((peer, connection)) = self.sockets.remove(&socket) {
            self.sockets.remove(&(peer, connection));
            let reason = CloseReason::Failed("closed by the peer".to_owned());
            self.events.push_back((peer, NetworkEvent::Closed { connection, reason }));
        }
    }

    /// Checks that a node closes the connection of a frame that does not decode.
    fn deliver_event(&mut self) {
        let Some((host, mut event)) = self.events.pop_front() else { return };
        let socket = (host, get_connection(&event));
        let mut is_malformed = false;
        if let NetworkEvent::Received { frame, .. } = &mut event {
            (*frame, is_malformed) = self.intercept_frame(socket, mem::take(frame));
        }
        if host == CLIENT {
            return self.client.handle_network_event(event);
        }
        self.nodes[host].node.handle_network_event(event);
        if is_malformed {
            self.run_node(host);
            assert!(!self.sockets.contains_key(&socket), "a malformed frame left {socket:?} open");
        }
    }

    /// Returns the edited frame, and whether its outermost encoding is invalid.
    fn intercept_frame(&mut self, socket: Socket, frame: Bytes) -> (Bytes, bool) {
        let traffic = self.inbound_traffic.get(&socket).copied().unwrap_or(Traffic::Hello);
        let frame = self.interceptor.intercept(traffic, frame);
        let is_malformed = match traffic {
            Traffic::Hello => {
                let application = Some(APPLICATION_VERSION.to_owned());
                let own_hello = Hello {
                    cluster_id: CLUSTER_ID,
                    creation_id: None,
                    application,
                    node: None,
                    code: None,
                    is_control: false,
                    is_joined: false,
                    expected_node_id: None,
                    last_join_version: 0,
                    seed_addresses: Vec::new(),
                    formats: Default::default(),
                };
                let hello = own_hello.accept_peer(&frame);
                let traffic = match &hello {
                    _ if socket.0 == CLIENT => Traffic::Response,
                    Ok(Hello { node: Some(_), .. }) => Traffic::Peer,
                    _ => Traffic::Request,
                };
                self.inbound_traffic.insert(socket, traffic);
                hello.is_err()
            }
            Traffic::Peer => !is_peer_frame(&frame),
            Traffic::Request => decode_value::<Request>(&frame).is_err(),
            _ => false,
        };
        (frame, is_malformed)
    }
}

/// Keeps a few of the 24 shards, since a run takes time in proportion to them.
fn shrink_first_table(frame: Vec<u8>) -> Vec<u8> {
    let Ok(Request::Create(mut table)) = decode_value(&frame) else { return frame };
    let stride = table.assignments.len() / usize::from(SHARD_COUNT);
    table.assignments = table.assignments.into_iter().step_by(stride).collect();
    table.shard_map.shard_count = SHARD_COUNT;
    encode_value(&Request::Create(table))
}

fn get_connection(event: &NetworkEvent) -> ConnectionId {
    match event {
        NetworkEvent::Received { connection, .. }
        | NetworkEvent::Connected { connection }
        | NetworkEvent::Receiving { connection }
        | NetworkEvent::Drained { connection, .. }
        | NetworkEvent::Closed { connection, .. } => *connection,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Edits find nothing in a cluster that does nothing.
    #[test]
    fn an_unedited_cluster_delivers_messages_before_and_after_restarts() {
        let mut cluster = Cluster::start(Traffic::Peer);
        for should_wipe in [false, true, false] {
            cluster.run_ticks(8);
            assert!(mem::take(&mut cluster.message_count) > 0);
            cluster.restart_node(1, should_wipe);
        }
    }
}
