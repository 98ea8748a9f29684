//! `ClientCore` against scripted nodes. The script answers handshakes and `GetTable` by itself, and
//! leaves every other request to the test.

mod handshakes;
mod operations;
mod session;
mod slow_links;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use super::*;
use crate::format::client::Request;
use crate::format::codec::Reader;
use crate::format::encode_value;
use crate::format::handshake::NodeHello;
use crate::format::message::Message;
use crate::id::{Incarnation, NodeId};
use crate::io::NetworkCommand;
use crate::placement::build_genesis_table;

const CLUSTER_ID: u64 = 7;
const NAME: &str = "tester";
const CLUSTER_SIZE: usize = 3;

struct Script {
    client: ClientCore,
    now: Instant,
    nodes: Vec<ScriptedNode>,
    /// The node of each open connection.
    connections: BTreeMap<ConnectionId, usize>,
    greeted: BTreeSet<ConnectionId>,
    requests: Vec<(ConnectionId, Request)>,
    events: Vec<Event>,
}

struct ScriptedNode {
    hello: NodeHello,
    application: String,
    table: Option<Table>,
    mode: Mode,
    dial_count: usize,
    table_request_count: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Running,
    Silent,
    Dead,
}

impl Script {
    /// Nodes without a table.
    fn new(name: Option<&str>) -> Self {
        let build_node = |index: usize| ScriptedNode {
            hello: NodeHello {
                node_id: NodeId(index as u64 + 1),
                incarnation: Incarnation(1),
                address: format!("host{index}:1"),
                machine: format!("machine{index}"),
                rack: None,
                table_version: 0,
            },
            application: "test 1".to_owned(),
            table: None,
            mode: Mode::Running,
            dial_count: 0,
            table_request_count: 0,
        };
        let nodes: Vec<_> = (0..CLUSTER_SIZE).map(build_node).collect();
        let config = ClientConfig {
            cluster_id: CLUSTER_ID,
            application: Some("test 1".to_owned()),
            name: name.map(str::to_owned),
            instance: 1,
            seed_addresses: nodes.iter().map(|node| node.hello.address.clone()).collect(),
        };
        Self {
            client: ClientCore::new(config, Instant::default()),
            now: Instant::default(),
            nodes,
            connections: BTreeMap::new(),
            greeted: BTreeSet::new(),
            requests: Vec::new(),
            events: Vec::new(),
        }
    }

    fn with_cluster(name: Option<&str>) -> Self {
        let mut script = Self::new(name);
        let table = script.build_genesis();
        script.nodes.iter_mut().for_each(|node| node.table = Some(table.clone()));
        script.change_table(|table| {
            table.assignments.iter_mut().for_each(|entry| entry.complete_epoch = entry.epoch);
        });
        script
    }

    fn build_genesis(&self) -> Table {
        let hellos: Vec<_> = self.nodes.iter().map(|node| node.hello.clone()).collect();
        build_genesis_table(&hellos).unwrap()
    }

    fn get_table(&self) -> &Table {
        let tables = self.nodes.iter().filter_map(|node| node.table.as_ref());
        tables.max_by_key(|table| table.version).unwrap()
    }

    /// Gives the next table version to every running node.
    fn change_table(&mut self, change: impl FnOnce(&mut Table)) {
        let mut table = self.get_table().clone();
        table.version += 1;
        change(&mut table);
        for node in self.nodes.iter_mut().filter(|node| node.mode == Mode::Running) {
            node.table = Some(table.clone());
        }
    }

    fn get_primary(&self, actor: ActorId) -> usize {
        let table = self.get_table();
        let assignment = table.get_assignment(table.shard_map.get_shard(actor)).unwrap();
        assignment.primary.unwrap().0 as usize - 1
    }

    fn promote_backup(&mut self, actor: ActorId) {
        self.change_table(|table| {
            let entry = &mut table.assignments[table.shard_map.get_shard(actor).to_index()];
            mem::swap(&mut entry.primary, &mut entry.backup);
            entry.epoch.0 += 1;
            entry.primary_epoch = entry.epoch;
            entry.complete_epoch = entry.epoch;
        });
    }

    /// Runs the client at each of its deadlines for that many milliseconds.
    fn advance(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        let mut flush_count = 0;
        while self.client.get_deadline() <= end {
            let deadline = self.client.get_deadline();
            flush_count = if deadline > self.now { 0 } else { flush_count + 1 };
            assert!(flush_count < 100, "the client flushes without end");
            self.now = self.now.max(deadline);
            self.client.set_time(self.now);
            self.client.flush();
            while let Some(output) = self.client.poll_output() {
                match output {
                    Output::Network(command) => self.execute(command),
                    Output::Event(event) => self.events.push(event),
                }
            }
        }
        self.now = end;
        self.client.set_time(end);
    }

    fn respond(&mut self, connection: ConnectionId, response: Response) {
        self.deliver(connection, encode_value(&response));
        self.advance(0);
    }

    fn reset(&mut self, connection: ConnectionId) {
        self.close(connection, CloseReason::Failed("reset".to_owned()));
    }

    fn take_requests(&mut self) -> Vec<(ConnectionId, Request)> {
        self.advance(0);
        mem::take(&mut self.requests)
    }

    fn take_request(&mut self) -> (ConnectionId, Request) {
        let [request] = self.take_requests().try_into().expect("exactly one request");
        request
    }

    /// Removes the events for which `select` returns a value, and returns those values.
    fn take_events<T>(&mut self, select: impl Fn(&Event) -> Option<T>) -> Vec<T> {
        self.advance(0);
        self.events
            .extract_if(.., |event| select(event).is_some())
            .flat_map(|e| select(&e))
            .collect()
    }

    fn take_result(&mut self, expected: OperationId) -> Option<Result<Reply, OperationError>> {
        self.advance(0);
        let index = self.events.iter().position(
            |event| matches!(event, Event::Completed { operation_id, .. } if *operation_id == expected),
        )?;
        let Event::Completed { result, .. } = self.events.remove(index) else { unreachable!() };
        Some(result)
    }

    fn execute(&mut self, command: NetworkCommand) {
        match command {
            NetworkCommand::Connect { connection, address } => {
                let index = self.nodes.iter().position(|n| n.hello.address == address).unwrap();
                self.connections.insert(connection, index);
                let node = &mut self.nodes[index];
                node.dial_count += 1;
                let table_version = node.table.as_ref().map_or(0, |table| table.version);
                let hello = Hello {
                    is_control: false,
                    is_joined: false,
                    expected_node_id: None,
                    last_join_version: 0,
                    seed_addresses: Vec::new(),
                    formats: Default::default(),
                    cluster_id: CLUSTER_ID,
                    creation_id: node.table.as_ref().map(|table| table.creation_id),
                    application: Some(node.application.clone()),
                    node: Some(NodeHello { table_version, ..node.hello.clone() }),
                    code: None,
                };
                match node.mode {
                    Mode::Running => self.deliver(connection, hello.encode()),
                    Mode::Silent => {}
                    Mode::Dead => self.close(connection, CloseReason::Refused),
                }
            }
            NetworkCommand::Send { connection, frame } => {
                let byte_count = frame.get_length();
                self.client.handle_network_event(NetworkEvent::Drained { connection, byte_count });
                let Some(&index) = self.connections.get(&connection) else { return };
                let node = &mut self.nodes[index];
                if self.greeted.insert(connection) || node.mode != Mode::Running {
                    return;
                }
                match decode_value(&frame.into_bytes()).unwrap() {
                    Request::GetTable { known_version } => {
                        node.table_request_count += 1;
                        let table = node.table.clone().filter(|t| t.version > known_version);
                        let version = node.table.as_ref().map_or(0, |table| table.version);
                        let response = match table {
                            Some(table) => Response::Table(Box::new(table)),
                            None => Response::TableDeltas { version, deltas: Vec::new() },
                        };
                        self.deliver(connection, encode_value(&response));
                    }
                    request => self.requests.push((connection, request)),
                }
            }
            NetworkCommand::SetDeferrable { .. } => {}
            NetworkCommand::Close { connection } => {
                self.connections.remove(&connection);
            }
        }
    }

    fn deliver(&mut self, connection: ConnectionId, frame: Vec<u8>) {
        let frame = frame.into();
        self.client.handle_network_event(NetworkEvent::Received { connection, frame });
    }

    fn close(&mut self, connection: ConnectionId, reason: CloseReason) {
        self.connections.remove(&connection);
        self.client.handle_network_event(NetworkEvent::Closed { connection, reason });
    }
}

fn build_actor(key: u64) -> ActorId {
    ActorId { group: 1, key }
}

fn decode_messages(bytes: &[u8]) -> Vec<Message<'_>> {
    let mut reader = Reader::new(bytes);
    std::iter::from_fn(|| (!reader.is_empty()).then(|| Message::read(&mut reader).unwrap()))
        .collect()
}
