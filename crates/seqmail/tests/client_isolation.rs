//! One thread, recipient, client or address stops nothing that does not depend on it.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Barrier};
use std::thread;
use std::time::Duration;

use seqmail::metrics::DelayCause;
use seqmail::testing::{TIMEOUT, TestCluster, allocate_address, wait_until};
use seqmail::{
    Activity, Actor, ActorId, Address, App, Client, ClientError, ClusterFile, Context, Limits,
    Node, NodeOptions, ReplyTo, SendError, SendFailure,
};
use serde::{Deserialize, Serialize};

const NAME: &str = "test";
/// A client that never connects.
const ABSENT_NAME: &str = "absent";
const SERVER: Address<Server> = Address::new(0);
/// Their replies are many times `SMALL_BYTES`, and more than a client's window.
const REQUEST_COUNT: u64 = 60;
const REPLY_BYTES: usize = 100_000;
/// That many outputs of `REPLY_BYTES` are several parts of a lane, and half of a client's window.
const BURST_LENGTH: usize = 20;
const SMALL_BYTES: usize = 256 << 10;

#[derive(Default, Serialize, Deserialize)]
struct Server {
    values: Vec<u64>,
    requests: Vec<ReplyTo<String>>,
}

#[derive(Serialize, Deserialize)]
enum Command {
    Append(u64),
    Defer(ReplyTo<String>),
    /// Answers one deferred request in each turn, and waits for room.
    ReplyToAll,
    /// Emits to `ABSENT_NAME` until it waits for room.
    Flood,
    /// Emits `BURST_LENGTH` outputs to the client before the reply.
    EmitBurst(ReplyTo<()>),
    Emit,
}

impl Actor for Server {
    const GROUP: u16 = 1;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        match *command {
            Command::Append(value) => return self.values.push(value),
            Command::Defer(reply_to) => return self.requests.push(reply_to),
            Command::ReplyToAll => {
                let Some(reply_to) = self.requests.pop() else { return };
                context.reply(reply_to, &"x".repeat(REPLY_BYTES)).unwrap();
            }
            Command::EmitBurst(reply_to) => {
                (0..BURST_LENGTH)
                    .for_each(|_| context.emit(NAME, &"x".repeat(REPLY_BYTES)).unwrap());
                return context.reply(reply_to, &()).unwrap();
            }
            Command::Emit => return context.emit(NAME, &()).unwrap(),
            Command::Flood => context.emit(ABSENT_NAME, &"x".repeat(REPLY_BYTES)).unwrap(),
        }
        context.send_to(context.get_actor(), command).unwrap();
    }
}

fn build_app() -> App {
    App::new("client-isolation", 1).register::<Server>()
}

fn start_small_cluster() -> TestCluster {
    let limits = Limits {
        client_backlog_bytes: SMALL_BYTES,
        shard_inbox_bytes: 4 * SMALL_BYTES,
        ..Limits::default()
    };
    TestCluster::start_with_limits(build_app(), limits)
}

/// The example of `docs/client.md`.
fn send_pipelined(
    client: &Client,
    recipient: Address<Server>,
    values: &[Command],
) -> Result<usize, Box<dyn std::error::Error>> {
    let pending: Vec<_> = values.iter().map(|value| client.start_send(recipient, value)).collect();
    let mut accepted_count = 0;
    while let Some(send) = pending.get(accepted_count) {
        match send.wait() {
            Ok(()) => accepted_count += 1,
            // The client still retries it, so wait again.
            Err(SendFailure::Unknown(_, ClientError::Timeout { .. })) => {}
            // Continue from values[accepted_count].
            Err(SendFailure::Refused(error)) if error.is_backlog() => break,
            Err(failure) => return Err(failure.into()),
        }
    }
    Ok(accepted_count)
}

#[test]
fn reply_follows_the_outputs_of_its_turn() {
    let cluster = TestCluster::start(build_app());
    let client = cluster.connect(NAME);
    for round in 0..80 {
        client.request(Address::<Server>::new(round / 10), Command::EmitBurst).unwrap();
        let outputs = Vec::from_iter(std::iter::from_fn(|| client.try_receive()));
        assert_eq!(outputs.len(), BURST_LENGTH, "in round {round}");
        client.acknowledge(outputs[BURST_LENGTH - 1].number).unwrap();
    }
}

/// A reply would overtake an output that its sender holds.
#[test]
fn full_inbox_takes_a_few_outputs_of_a_disconnected_requester() {
    let limits = Limits { shard_inbox_bytes: 1, ..Limits::default() };
    let mut cluster = TestCluster::start_with_limits(build_app(), limits);
    cluster.connect(NAME).send(SERVER, &Command::Append(0)).unwrap();
    cluster.stop_all();
    cluster.start_all();
    let feeder = cluster.connect("feeder");
    for output_count in 1..=4 {
        feeder.send(SERVER, &Command::Emit).unwrap();
        wait_until("the output has left its outbox", || {
            let emitted_count = feeder.get_pair_counts(SERVER).unwrap().accepted_total;
            let statuses = feeder.get_status().unwrap().nodes.into_iter().flat_map(|it| it.status);
            let is_sent = statuses.flat_map(|it| it.shards).all(|shard| shard.outbox_bytes == 0);
            (emitted_count == output_count && is_sent).then_some(())
        });
    }
}

#[test]
fn try_receive_returns_an_arrived_message_while_another_thread_uses_the_client() {
    let cluster = TestCluster::start(build_app());
    let client = cluster.connect(NAME);
    for _ in 0..20 {
        client.request(SERVER, Command::EmitBurst).unwrap();
        let (barrier, is_finished) = (Barrier::new(2), AtomicBool::new(false));
        let outputs = thread::scope(|scope| {
            scope.spawn(|| {
                barrier.wait();
                while !is_finished.load(Ordering::Relaxed) {
                    client.set_timeout(TIMEOUT);
                }
            });
            barrier.wait();
            let outputs = Vec::from_iter(std::iter::from_fn(|| client.try_receive()));
            is_finished.store(true, Ordering::Relaxed);
            outputs
        });
        assert_eq!(outputs.len(), BURST_LENGTH);
        client.acknowledge(outputs[BURST_LENGTH - 1].number).unwrap();
    }
}

#[test]
fn pipelining_example_sends_each_value_once_across_an_outage() {
    let (_, section) =
        include_str!("../../../docs/client.md").split_once("### Pipelining").unwrap();
    let example = section.split("```").nth(1).unwrap().strip_prefix("rust").unwrap();
    let remove_spaces = |text: &str| String::from_iter(text.split_whitespace());
    assert!(remove_spaces(include_str!("client_isolation.rs")).contains(&remove_spaces(example)));

    let mut cluster = TestCluster::start(build_app());
    let client = cluster.connect(NAME);
    client.set_timeout(Duration::from_millis(50));
    cluster.stop_all();
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut values = &[1, 2, 3].map(Command::Append)[..];
            while !values.is_empty() {
                values = &values[send_pipelined(&client, SERVER, values).unwrap()..];
            }
        });
        // The outage lasts for several timeouts.
        (0..5).for_each(|_| assert!(client.read(SERVER).is_err()));
        cluster.start_all();
    });
    client.set_timeout(TIMEOUT);
    assert_eq!(client.get_accepted_count(SERVER).unwrap(), 3);
}

/// `leave` gets the client that has made the requests, and ends it.
fn check_replies_are_discarded(leave: impl FnOnce(&TestCluster, Client)) {
    let cluster = start_small_cluster();
    let monitor = cluster.connect("monitor");
    for _ in 0..REQUEST_COUNT {
        monitor.start_request(SERVER, Command::Defer).get_send().wait().unwrap();
    }
    let client = cluster.connect(NAME);
    let count_requests = || client.read(SERVER).unwrap().unwrap_or_default().requests.len() as u64;
    wait_until("the requests are stored", || (count_requests() == REQUEST_COUNT).then_some(()));
    leave(&cluster, monitor);
    client.send(SERVER, &Command::ReplyToAll).unwrap();
    wait_until("every reply is sent", || (count_requests() == 0).then_some(()));

    let monitor = cluster.connect("monitor");
    let request = monitor.start_request(SERVER, Command::Defer);
    monitor.send(SERVER, &Command::ReplyToAll).unwrap();
    assert_eq!(request.wait().unwrap().len(), REPLY_BYTES);
}

#[test]
fn replies_to_a_closed_client_do_not_stop_their_sender() {
    check_replies_are_discarded(|_, monitor| drop(monitor));
}

#[test]
fn replies_to_a_client_that_has_ended_without_notice_do_not_stop_their_sender() {
    // A fenced client cannot tell the cluster, and its successor has made no request.
    check_replies_are_discarded(|cluster, _monitor| drop(cluster.connect("monitor")));
}

#[test]
fn replies_beyond_the_backlog_arrive_behind_an_unacknowledged_output() {
    let cluster = start_small_cluster();
    let client = cluster.connect(NAME);
    client.start_send_to(ActorId::for_client(NAME), &0_u8).wait().unwrap();
    assert_eq!(client.receive().unwrap().number, 1);
    let requests =
        Vec::from_iter((0..REQUEST_COUNT).map(|_| client.start_request(SERVER, Command::Defer)));
    client.send(SERVER, &Command::ReplyToAll).unwrap();
    requests.iter().for_each(|request| assert_eq!(request.wait().unwrap().len(), REPLY_BYTES));
    assert_eq!(client.audit().unwrap().client_count, 2, "a reply mailbox counts as a client");
}

#[test]
fn refusal_does_not_reach_another_thread() {
    let cluster = TestCluster::start(build_app());
    let client = cluster.connect(NAME);
    let oversized = client.start_send_to(SERVER.into(), &vec![0_u8; 17 << 20][..]);
    thread::scope(|scope| _ = scope.spawn(|| client.send(SERVER, &Command::Append(1)).unwrap()));
    assert!(client.start_send(SERVER, &Command::Append(2)).wait().is_err());
    assert!(matches!(oversized.wait(), Err(SendFailure::Refused(SendError::TooLarge(_)))));
}

#[test]
fn wait_for_room_outlasts_the_retries_of_its_turn() {
    let limits = Limits { client_backlog_bytes: SMALL_BYTES, ..Limits::default() };
    let mut cluster = TestCluster::prepare(build_app(), limits);
    cluster.timeouts.idle_pair = Duration::from_millis(100);
    cluster.start_all();
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    let client = cluster.connect(NAME);
    client.send(SERVER, &Command::Flood).unwrap();
    wait_until("the actor waits for room", || {
        client.inspect(SERVER).unwrap().filter(|it| it.activity == Activity::WaitingForRoom)
    });
    wait_until("the delay is that of 40 sweeps", || {
        let nodes = client.get_status().ok()?.nodes.into_iter().flat_map(|node| node.status);
        nodes.flat_map(|status| status.metrics.delays).find(|delay| {
            matches!(delay.cause, DelayCause::Room { .. })
                && delay.duration >= 40 * cluster.timeouts.idle_pair
        })
    });
}

#[test]
fn node_of_another_cluster_at_a_listed_address_is_only_unreachable() {
    let mut cluster = TestCluster::start(build_app());
    let client = cluster.connect(NAME);
    cluster.stop_all();
    let other = TestCluster::prepare(build_app(), Limits::default());
    let address = Some(cluster.file.get_addresses()[2].clone());
    let options = NodeOptions { address, ..other.build_options(0) };
    let _other_node = Node::start(&other.app, &other.file, options).unwrap();
    let new_client = Client::connect_anonymous(&cluster.file).unwrap();
    for client in [&client, &new_client] {
        client.set_timeout(Duration::from_secs(2));
        let error = client.read(SERVER).err().unwrap();
        assert!(matches!(error, ClientError::Timeout { .. }), "{error}");
        assert!(!matches!(client.get_status(), Err(ClientError::Node { .. })));
    }
}

/// Forwards both directions, and adds the node's bytes to `byte_count`.
fn forward_connection(
    mut client: TcpStream,
    address: &str,
    byte_count: &AtomicUsize,
) -> io::Result<()> {
    let mut node = TcpStream::connect(address)?;
    let (mut source, mut target) = (client.try_clone()?, node.try_clone()?);
    thread::spawn(move || io::copy(&mut source, &mut target));
    let mut buffer = [0; 1 << 16];
    while let length @ 1.. = node.read(&mut buffer)? {
        byte_count.fetch_add(length, Ordering::Relaxed);
        client.write_all(&buffer[..length])?;
    }
    Ok(())
}

#[test]
fn accepted_count_does_not_transfer_the_other_recipients() {
    const RECIPIENT_COUNT: u64 = 20_000;
    const CALL_COUNT: u64 = 20;
    let (cluster, directory) = (TestCluster::start(build_app()), tempfile::tempdir().unwrap());
    let (path, byte_count) = (directory.path().join("cluster.toml"), Arc::<AtomicUsize>::default());
    cluster.file.save_new(&path).unwrap();
    for address in cluster.file.get_addresses() {
        let address = address.clone();
        let (proxy_address, byte_count) = (allocate_address(), byte_count.clone());
        let listener = TcpListener::bind(&proxy_address).unwrap();
        ClusterFile::redirect_node(&path, &address, &proxy_address).unwrap();
        thread::spawn(move || {
            for client in listener.incoming() {
                let (address, byte_count) = (address.clone(), byte_count.clone());
                thread::spawn(move || forward_connection(client?, &address, &byte_count));
            }
        });
    }
    let file = ClusterFile::load(&path).unwrap();
    let client = Client::connect_with_timeout(&file, &cluster.app, NAME, TIMEOUT).unwrap();
    let keys = (0..RECIPIENT_COUNT).chain(0..CALL_COUNT / 2);
    let start_send = |key| client.start_send(Address::<Server>::new(key), &Command::Append(0));
    Vec::from_iter(keys.map(start_send)).iter().for_each(|send| send.wait().unwrap());
    let get_count = |key| client.get_accepted_count(Address::<Server>::new(key)).unwrap();
    assert_eq!(get_count(RECIPIENT_COUNT), 0);
    assert!(byte_count.swap(0, Ordering::Relaxed) > 0, "the client has bypassed the proxies");
    (0..CALL_COUNT).for_each(|key| assert_eq!(get_count(key), 1 + u64::from(key < CALL_COUNT / 2)));
    assert!(byte_count.load(Ordering::Relaxed) < (CALL_COUNT * RECIPIENT_COUNT) as usize);
}
