//! The client, against in-process nodes.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use seqmail::testing::{TIMEOUT, TestCluster, allocate_address, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Client, ClientError, ClusterFile, Context, CreationError,
    GraphError, Limits, Node, NodeFailure, NodeOptions, PendingSend, Placement, ReplyTo, SendError,
    SendFailure, SessionError, ShardHealth, Table,
};
use serde::{Deserialize, Serialize};

const NAME: &str = "test";
const LOG: Address<Log> = Address::new(1);
/// For calls that are expected to time out.
const SHORT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default, Serialize, Deserialize)]
struct Log(Vec<u32>);

#[derive(Serialize, Deserialize)]
enum Command {
    Append(u32),
    Echo(u32, ReplyTo<u32>),
    Emit(u32),
}

impl Actor for Log {
    const GROUP: u16 = 1;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        match command {
            Command::Append(value) => self.0.push(*value),
            Command::Echo(value, reply_to) => context.reply(*reply_to, value).unwrap(),
            Command::Emit(value) => context.emit(NAME, value).unwrap(),
        }
    }
}

/// Counts its messages.
#[derive(Serialize, Deserialize)]
struct Vertex(u32);

impl Actor for Vertex {
    const GROUP: u16 = 2;
    const PLACEMENT: Placement = Placement::Graph;
    type Message = ();

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, (): &()) {
        self.0 += 1;
    }
}

fn build_app() -> App {
    App::new("client-test", 1).register::<Log>().register::<Vertex>()
}

fn start_cluster() -> (TestCluster, Client) {
    let cluster = TestCluster::start(build_app());
    let client = cluster.connect(NAME);
    (cluster, client)
}

fn get_table(client: &Client) -> Table {
    wait_until("a node shows a table", || client.get_status().unwrap().table)
}

/// Returns the index of the node that is the primary of `actor`.
fn find_primary(cluster: &TestCluster, client: &Client, actor: ActorId) -> usize {
    let table = get_table(client);
    let assignment = table.get_assignment(table.shard_map.get_shard(actor)).unwrap();
    let address = &table.members[&assignment.primary.unwrap()].address;
    cluster.file.get_addresses().iter().position(|other| other == address).unwrap()
}

/// Asserts that the log holds `0..count` once it has handled this client's earlier messages.
#[track_caller]
fn assert_log(client: &Client, log: Address<Log>, count: u32) {
    client.request(log, |reply_to| Command::Echo(0, reply_to)).unwrap();
    assert_eq!(client.read(log).unwrap().unwrap().0, Vec::from_iter(0..count));
}

fn receive_value(client: &Client) -> (u64, u32) {
    let message = client.receive().unwrap();
    (message.number, message.decode::<u32>().unwrap())
}

#[test]
fn pipelined_sends_are_handled_once_and_in_order_across_failovers() {
    const LOG_COUNT: u64 = 20;
    let (mut cluster, client) = start_cluster();
    let mut value_count = 0;
    for _ in 0..2 {
        let primary = find_primary(&cluster, &client, client.get_id().unwrap());
        let mut pending = Vec::new();
        thread::scope(|scope| {
            let stop = scope.spawn(|| cluster.stop_node(primary));
            while !stop.is_finished() || pending.len() < 20_000 {
                let command = Command::Append(value_count);
                let logs = (0..LOG_COUNT).map(Address::<Log>::new);
                pending.extend(logs.map(|log| client.start_send(log, &command)));
                value_count += 1;
                // Keeps the backlog of the stopped node's shards below the limits.
                pending[pending.len().saturating_sub(2_000)].wait().unwrap();
            }
        });
        pending.iter().for_each(|send| send.wait().unwrap());
        cluster.start_node(primary);
        client.wait_until_redundant().unwrap();
    }
    (0..LOG_COUNT).for_each(|key| assert_log(&client, Address::new(key), value_count));
}

#[test]
fn an_unknown_send_is_accepted_once_when_the_cluster_returns() {
    let (mut cluster, client) = start_cluster();
    cluster.stop_all();
    client.set_timeout(SHORT_TIMEOUT);
    let Err(SendFailure::Unknown(pending, error)) = client.send(LOG, &Command::Append(0)) else {
        panic!("a send without a cluster has an unknown outcome")
    };
    assert!(error.to_string().starts_with("send timed out after 500ms: shard "), "{error}");
    client.set_timeout(TIMEOUT);
    cluster.start_all();
    pending.wait().unwrap();
    assert_log(&client, LOG, 1);
}

#[test]
fn a_restarted_client_fences_the_old_one_and_resolves_its_sends() {
    const VALUE_COUNT: u32 = 3_000;
    let (cluster, old_client) = start_cluster();
    let (client, pending) = thread::scope(|scope| {
        let sender = scope.spawn(|| {
            let send_value = |value| {
                thread::sleep(Duration::from_micros(20));
                old_client.start_send(LOG, &Command::Append(value))
            };
            (0..VALUE_COUNT).map(send_value).collect::<Vec<_>>()
        });
        (cluster.connect(NAME), sender.join().unwrap())
    });
    let accepted_count = client.get_accepted_count(LOG).unwrap() as u32;
    for (value, send) in (0..).zip(&pending) {
        match send.wait() {
            Ok(()) => assert!(value < accepted_count),
            Err(SendFailure::Unknown(_, ClientError::Session(SessionError::Fenced { .. }))) => {}
            Err(SendFailure::NotSent(_)) => assert!(value >= accepted_count),
            Err(failure) => panic!("{failure}"),
        }
    }
    let fenced = ClientError::Session(SessionError::Fenced { name: NAME.to_owned() });
    assert_eq!(old_client.receive(), Err(fenced));
    assert!(matches!(old_client.send(LOG, &Command::Append(0)), Err(SendFailure::NotSent(_))));

    let send_value = |value| client.start_send(LOG, &Command::Append(value));
    let pending: Vec<_> = (accepted_count..VALUE_COUNT).map(send_value).collect();
    pending.iter().try_for_each(PendingSend::wait).unwrap();
    assert_log(&client, LOG, VALUE_COUNT);
    assert_eq!(old_client.read(LOG).unwrap().unwrap().0, Vec::from_iter(0..VALUE_COUNT));
}

#[test]
fn a_refusal_leaves_no_gap_and_spares_other_recipients() {
    let limits = Limits { client_backlog_bytes: 16 << 10, ..Limits::default() };
    let cluster = TestCluster::start_with_limits(build_app(), limits);
    let client = cluster.connect(NAME);
    client.set_backpressure_timeout(Duration::ZERO);
    let absent = ActorId::for_client("absent");
    let mut pending = Vec::new();
    // Keeps pipelining to a disconnected client, and looks at no outcome of those sends.
    let mut value_count = 0;
    wait_until("a send is not accepted", || {
        for _ in 0..50 {
            pending.push(client.start_send_to(absent, &(pending.len() as u32)));
        }
        client.send(LOG, &Command::Append(value_count)).unwrap();
        value_count += 1;
        (client.get_accepted_count(absent).unwrap() < pending.len() as u64).then_some(())
    });
    assert_log(&client, LOG, value_count);

    let accepted_count = client.get_accepted_count(absent).unwrap() as u32;
    let receiver = cluster.connect("absent");
    for value in 0..accepted_count {
        assert_eq!(receive_value(&receiver), (u64::from(value) + 1, value));
    }
    receiver.acknowledge(accepted_count.into()).unwrap();
    pending.push(client.start_send_to(absent, &u32::MAX));
    for (value, send) in (0..).zip(&pending) {
        match send.wait() {
            Ok(()) => assert!(value < accepted_count),
            Err(SendFailure::Refused(SendError::RecipientBacklogged)) => {
                assert!(value >= accepted_count);
            }
            Err(failure) => panic!("{failure}"),
        }
    }
    wait_until("the retry is accepted", || {
        client.start_send_to(absent, &accepted_count).wait().ok()
    });
    assert_eq!(receive_value(&receiver).1, accepted_count);
}

/// Starts a send that is refused with `TooLarge`.
fn start_refused_send(client: &Client) -> PendingSend {
    client.start_send_to(LOG.into(), &vec![0_u8; 17 << 20][..])
}

#[track_caller]
fn assert_refused(outcome: Result<(), SendFailure>) {
    assert!(matches!(outcome, Err(SendFailure::Refused(_))), "{outcome:?}");
}

#[test]
fn a_refusal_that_another_thread_sees_opens_no_gap_in_a_pipeline() {
    let (_cluster, client) = start_cluster();
    let start_append = |value| client.start_send(LOG, &Command::Append(value));
    drop(start_refused_send(&client));
    thread::scope(|scope| {
        scope.spawn(|| {
            assert_refused(start_refused_send(&client).wait());
            start_append(0).wait().unwrap();
        });
    });
    assert_refused(start_append(2).wait());
    start_append(1).wait().unwrap();
    assert_log(&client, LOG, 2);
}

#[test]
fn a_refusal_of_a_blocking_call_opens_no_gap_in_a_pipeline() {
    let (_cluster, client) = start_cluster();
    let start_append = |value| client.start_send(LOG, &Command::Append(value));
    let first = start_refused_send(&client);
    assert_refused(client.send(LOG, &Command::Append(0)));
    client.send(LOG, &Command::Append(0)).unwrap();
    let second = start_append(2);
    assert_refused(first.wait());
    assert_refused(second.wait());
    start_append(1).wait().unwrap();

    // A pipeline that ends in a blocking call continues from the accepted count.
    let _first = start_refused_send(&client);
    assert_refused(client.send(LOG, &Command::Append(3)));
    start_append(client.get_accepted_count(LOG).unwrap() as u32).wait().unwrap();
    assert_log(&client, LOG, 3);
}

#[test]
fn a_fenced_client_returns_no_buffered_output() {
    let (cluster, client) = start_cluster();
    (0..2).for_each(|value| client.send(LOG, &Command::Emit(value)).unwrap());
    // Its reply follows the outputs.
    assert_log(&client, LOG, 0);
    assert_eq!(receive_value(&client), (1, 0));
    let successor = cluster.connect(NAME);
    client.send(LOG, &Command::Append(0)).unwrap_err();
    let fenced = ClientError::Session(SessionError::Fenced { name: NAME.to_owned() });
    assert_eq!(client.receive(), Err(fenced.clone()));
    assert_eq!(client.receive_timeout(Duration::ZERO), Err(fenced.clone()));
    assert_eq!(client.start_acknowledge(1), Err(fenced));
    assert_eq!(receive_value(&successor), (1, 0));
}

#[test]
fn a_client_that_outruns_its_recipients_is_slowed_and_not_refused() {
    const LOG_COUNT: u64 = 4;
    const VALUE_COUNT: u32 = 1_000;
    let limits = Limits { shard_outbox_bytes: 8 << 10, ..Limits::default() };
    let cluster = TestCluster::start_with_limits(build_app(), limits);
    let client = cluster.connect(NAME);
    client.set_backpressure_timeout(TIMEOUT);
    let sends = (0..VALUE_COUNT).flat_map(|value| (0..LOG_COUNT).map(move |key| (key, value)));
    let start_send =
        |(key, value)| client.start_send(Address::<Log>::new(key), &Command::Append(value));
    let pending: Vec<_> = sends.map(start_send).collect();
    pending.iter().try_for_each(PendingSend::wait).unwrap();
    (0..LOG_COUNT).for_each(|key| assert_log(&client, Address::new(key), VALUE_COUNT));
}

#[test]
fn concurrent_requests_get_their_own_replies_beside_other_messages() {
    let (cluster, client) = start_cluster();
    client.send(Address::<Log>::new(2), &Command::Emit(7)).unwrap();
    thread::scope(|scope| {
        for thread_index in 0..4 {
            let client = &client;
            scope.spawn(move || {
                for value in (0..25).map(|index| thread_index * 100 + index) {
                    let reply = client.request(LOG, |reply_to| Command::Echo(value, reply_to));
                    assert_eq!(reply.unwrap(), value);
                }
            });
        }
    });
    let (number, value) = receive_value(&client);
    assert_eq!(value, 7);
    client.acknowledge(number).unwrap();
    drop(client);

    let client = cluster.connect(NAME);
    client.send(LOG, &Command::Emit(8)).unwrap();
    assert_eq!(receive_value(&client), (2, 8));
}

#[test]
fn outputs_survive_a_failover_and_are_redelivered_until_acknowledged() {
    let (mut cluster, client) = start_cluster();
    let producer = cluster.connect("producer");
    let emit_value = |value| producer.send(LOG, &Command::Emit(value)).unwrap();
    (1..=10).for_each(emit_value);
    (1..=5).for_each(|value| assert_eq!(receive_value(&client), (value.into(), value)));
    client.acknowledge(3).unwrap();
    assert_eq!(client.acknowledge(6), Err(ClientError::NotReceived { number: 6 }));

    cluster.stop_node(find_primary(&cluster, &client, client.get_id().unwrap()));
    (11..=20).for_each(emit_value);
    (6..=20).for_each(|value| assert_eq!(receive_value(&client), (value.into(), value)));
    assert_eq!(client.receive_timeout(Duration::ZERO), Ok(None));
    drop(client);

    let client = cluster.connect(NAME);
    (4..=20).for_each(|value| assert_eq!(receive_value(&client), (value.into(), value)));
}

#[test]
fn an_output_stream_longer_than_the_delivery_window_arrives_whole() {
    let (cluster, client) = start_cluster();
    let producer = cluster.connect("producer");
    let payloads = || (0..120).map(|index| vec![index; 100_000]);
    for payload in payloads() {
        producer.start_send_to(client.get_id().unwrap(), payload.as_slice()).wait().unwrap();
    }
    for payload in payloads() {
        let message = client.receive().unwrap();
        assert!(message.payload == payload);
        client.start_acknowledge(message.number).unwrap();
    }
}

#[test]
fn a_graph_is_placed_once_and_seen_by_a_client_with_an_older_table() {
    const VERTEX_COUNT: u64 = 2_400;
    let (cluster, client) = start_cluster();
    let vertices: Vec<_> = (0..VERTEX_COUNT).map(Address::<Vertex>::new).collect();
    let actors: Vec<_> = vertices.iter().map(|vertex| ActorId::from(*vertex)).collect();
    let [state_reader, count_reader] = [(); 2].map(|()| {
        let reader = Client::connect_anonymous(&cluster.file).unwrap();
        let error = reader.read(vertices[0]).map(drop).unwrap_err();
        assert!(matches!(error, ClientError::Graph(GraphError::NotPlaced(_))), "{error}");
        reader
    });
    let failure = client.send(vertices[0], &()).unwrap_err();
    assert!(matches!(failure, SendFailure::Refused(SendError::GraphNotPlaced(2))), "{failure}");

    let ring = (0..VERTEX_COUNT).map(|key| (key, (key + 1) % VERTEX_COUNT));
    client.place_graph::<Vertex>(ring.clone()).unwrap();
    let pending: Vec<_> = vertices.iter().map(|vertex| client.start_send(*vertex, &())).collect();
    pending.iter().for_each(|send| send.wait().unwrap());
    wait_until("every vertex has committed", || {
        client.read_many(&vertices).unwrap().iter().all(Option::is_some).then_some(())
    });
    assert!(state_reader.read_many(&vertices).unwrap().iter().all(Option::is_some));
    let counts = count_reader.get_many_pair_counts(&actors[..8]).unwrap();
    assert!(counts.iter().all(|counts| counts.handled == [(client.get_id().unwrap(), 1)]));

    let table = get_table(&client);
    let get_home = |key: u64| {
        table.get_assignment(table.shard_map.get_shard(actors[key as usize])).unwrap().home
    };
    assert!(ring.clone().filter(|(left, right)| get_home(*left) != get_home(*right)).count() < 12);

    client.place_graph::<Vertex>(ring.clone().rev()).unwrap();
    let error = client.place_graph::<Vertex>(ring.clone().skip(1)).unwrap_err();
    assert!(matches!(error, ClientError::Graph(GraphError::AlreadyPlaced(_))), "{error}");
    let error = client.place_graph::<Log>(ring).unwrap_err();
    assert!(matches!(error, ClientError::Graph(GraphError::HashPlaced(_))), "{error}");
}

#[test]
fn status_and_creation_name_dead_and_silent_nodes() {
    let mut cluster = TestCluster::prepare(build_app(), Limits::default());
    let addresses = cluster.file.get_addresses().to_vec();
    cluster.start_node(0);
    let silent_listener = TcpListener::bind(&addresses[2]).unwrap();
    let client = Client::connect_anonymous(&cluster.file).unwrap();
    let status = wait_until("the running node answers", || {
        Some(client.get_status().unwrap()).filter(|status| status.nodes[0].usage.is_some())
    });
    assert_eq!(status.table, None);
    let failures: Vec<_> = status.nodes.into_iter().map(|node| node.failure).collect();
    assert_eq!(failures, [None, Some(NodeFailure::Refused), Some(NodeFailure::Silent)]);

    let error = Client::create_cluster(&cluster.file, SHORT_TIMEOUT).unwrap_err().to_string();
    let expected = format!("{} (connection refused), {} (no response)", addresses[1], addresses[2]);
    assert!(error.ends_with(&expected), "{error}");

    drop(silent_listener);
    cluster.start_node(1);
    cluster.start_node(2);
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    let error = Client::create_cluster(&cluster.file, TIMEOUT).unwrap_err();
    assert!(matches!(error, ClientError::Creation(CreationError::AlreadyExists { .. })), "{error}");
}

#[test]
fn without_a_quorum_status_works_and_a_read_names_its_shard() {
    let (mut cluster, client) = start_cluster();
    let primary = find_primary(&cluster, &client, LOG.into());
    cluster.stop_node(primary);
    cluster.stop_node((primary + 1) % 3);
    let client = Client::connect_anonymous(&cluster.file).unwrap();
    let table = get_table(&client);
    assert_eq!(client.query_nodes(b"").unwrap().len(), 1);

    client.set_timeout(SHORT_TIMEOUT);
    let error = client.read(LOG).map(drop).unwrap_err().to_string();
    let shard = table.shard_map.get_shard(LOG.into());
    assert!(error.starts_with(&format!("read timed out after 500ms: shard {shard} ")), "{error}");
    assert!(matches!(client.wait_until_redundant(), Err(ClientError::Timeout { .. })));
}

#[test]
fn another_application_or_key_is_reported_by_name() {
    let cluster = TestCluster::start(build_app());
    let error =
        Client::connect(&cluster.file, &App::new("other", 2), NAME).unwrap_err().to_string();
    let expected = r#"the peer runs application "client-test 1", and this program is "other 2""#;
    assert!(error.ends_with(expected), "{error}");

    let other_file = ClusterFile::generate(cluster.file.get_addresses().to_vec()).unwrap();
    let errors = [
        Client::connect(&other_file, &cluster.app, NAME).unwrap_err(),
        Client::connect_anonymous(&other_file).unwrap().get_status().unwrap_err(),
        Client::create_cluster(&other_file, TIMEOUT).unwrap_err(),
    ];
    for error in errors {
        let is_key_error =
            matches!(error, ClientError::Node { failure: NodeFailure::Unauthenticated(_), .. });
        assert!(is_key_error, "{error}");
    }
}

#[test]
fn sending_needs_a_valid_name() {
    let cluster = TestCluster::prepare(build_app(), Limits::default());
    let error = Client::connect(&cluster.file, &cluster.app, "").unwrap_err();
    assert_eq!(error.to_string(), "a client name must have 1 to 255 bytes, not 0");
    let client = Client::connect_anonymous(&cluster.file).unwrap();
    let failure = client.send(LOG, &Command::Append(0)).unwrap_err();
    assert!(matches!(failure, SendFailure::NotSent(ClientError::Anonymous)), "{failure}");
    assert_eq!(client.receive(), Err(ClientError::Anonymous));
}

#[test]
fn a_node_drains_once_another_machine_has_joined() {
    let (mut cluster, client) = start_cluster();
    client.send(LOG, &Command::Append(0)).unwrap();
    let index = find_primary(&cluster, &client, LOG.into());
    let node_id = wait_until("the node answers", || {
        Some(client.get_status().unwrap().nodes[index].status.as_ref()?.node_id)
    });
    let error = client.drain(node_id).unwrap_err();
    assert!(matches!(error, ClientError::TooFewMachines { remaining_count: 2, .. }), "{error}");

    let options = NodeOptions {
        address: Some(allocate_address()),
        machine: Some("added".to_owned()),
        data_directory: cluster.get_data_directory(3),
        ..cluster.build_options(0)
    };
    let _added_node = Node::start(&cluster.app, &cluster.file, options).unwrap();
    wait_until("the node has joined", || (get_table(&client).members.len() == 4).then_some(()));
    assert_eq!(client.get_status().unwrap().nodes.len(), 4);
    client.drain(node_id).unwrap();

    let table = get_table(&client);
    let replicas = table.assignments.iter().flat_map(|assignment| assignment.iter_replicas());
    assert!(!BTreeSet::from_iter(replicas.chain(table.controllers.clone())).contains(&node_id));
    assert!(table.assignments.iter().all(|entry| entry.get_health() != ShardHealth::Stopped));
    cluster.stop_node(index);
    client.send(LOG, &Command::Append(1)).unwrap();
    assert_log(&client, LOG, 2);

    cluster.start_node(index);
    client.undrain(node_id).unwrap();
    wait_until("the node has a replica again", || {
        let assignments = get_table(&client).assignments;
        assignments.iter().flat_map(|entry| entry.iter_replicas()).find(|&id| id == node_id)
    });
}

#[test]
fn a_redundant_cluster_survives_the_loss_of_the_next_disk_at_once() {
    let (mut cluster, client) = start_cluster();
    for value in 0..12 {
        client.send(LOG, &Command::Append(value)).unwrap();
        client.wait_until_redundant().unwrap();
        let index = value as usize % 3;
        cluster.stop_node(index);
        std::fs::remove_dir_all(cluster.get_data_directory(index)).unwrap();
        cluster.start_node(index);
        wait_until("the new disk has joined", || {
            let status = client.get_status().unwrap().nodes.swap_remove(index).status?;
            status.is_joined.then_some(())
        });
    }
    assert_log(&client, LOG, 12);
}

#[test]
fn draining_one_of_five_machines_shrinks_the_controller_to_four() {
    let (cluster, client) = start_cluster();
    let _added_nodes = [3, 4].map(|index| {
        let options = NodeOptions {
            address: Some(allocate_address()),
            machine: Some(format!("machine-{index}")),
            data_directory: cluster.get_data_directory(index),
            ..cluster.build_options(0)
        };
        Node::start(&cluster.app, &cluster.file, options).unwrap()
    });
    let list_statuses = || client.get_status().unwrap().nodes.into_iter().flat_map(|n| n.status);
    let leader = wait_until("the leader has five voters", || {
        list_statuses().find(|node| node.is_controller_leader && node.controller_voters.len() == 5)
    });
    client.drain(leader.node_id).unwrap();

    let controllers = get_table(&client).controllers;
    assert_eq!(controllers.len(), 4);
    assert!(!controllers.contains(&leader.node_id));
    let mut members = list_statuses().filter(|node| controllers.contains(&node.node_id));
    // The list is empty during a write.
    assert!(members.all(|node| node.controller_voters.iter().all(|id| controllers.contains(id))));
}

#[test]
fn only_valid_client_names_have_an_address() {
    for (length, is_valid) in [(0, false), (1, true), (255, true), (256, false)] {
        let name = "n".repeat(length);
        assert_eq!(Client::check_name(&name).is_ok(), is_valid);
        assert_eq!(std::panic::catch_unwind(|| ActorId::for_client(&name)).is_ok(), is_valid);
    }
}
