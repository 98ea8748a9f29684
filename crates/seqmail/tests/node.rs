//! Starting and stopping a node, and the faults that its driver handles.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use seqmail::testing::{TIMEOUT, TestCluster, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Client, ClientError, Context, GraphError, Limits, Node,
    NodeError, NodeOptions, Placement, ReplyTo,
};
use serde::{Deserialize, Serialize};

/// Replies with the number of messages that it has handled.
#[derive(Serialize, Deserialize)]
struct Counter(u64);

impl Actor for Counter {
    const GROUP: u16 = 1;
    type Message = ReplyTo<u64>;

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, reply_to: &ReplyTo<u64>) {
        self.0 += 1;
        context.reply(*reply_to, &self.0).unwrap();
    }
}

/// Has the group of `Counter`, with another placement.
#[derive(Serialize, Deserialize)]
struct Vertex;

impl Actor for Vertex {
    const GROUP: u16 = Counter::GROUP;
    const PLACEMENT: Placement = Placement::Graph;
    type Message = ();

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, (): &()) {}
}

fn build_app() -> App {
    App::new("node", 1).register::<Counter>()
}

/// Sends to actors on every shard, and checks that each has handled `expected` messages.
fn increment_counters(client: &Client, expected: u64) {
    for address in (0..100).map(Address::<Counter>::new) {
        assert_eq!(client.request(address, |reply_to| reply_to).unwrap(), expected);
    }
}

fn list_journals(cluster: &TestCluster, index: usize) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.get_data_directory(index)).unwrap();
    entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_dir()).collect()
}

#[test]
fn invalid_options_leave_no_data_directory() {
    let cluster = TestCluster::prepare(build_app(), Limits::default());
    let check = |change: fn(&mut NodeOptions), expected: &str| {
        let mut options = cluster.build_options(0);
        change(&mut options);
        let error = Node::start(&cluster.app, &cluster.file, options).err().unwrap().to_string();
        assert!(error.contains(expected), "{expected:?} is not in {error:?}");
        assert!(!cluster.get_data_directory(0).exists());
    };
    check(|options| options.address = Some("127.0.0.1".into()), "expected HOST:PORT");
    check(|options| options.machine = Some(" ".into()), "invalid machine");
    check(|options| options.rack = Some(" ".into()), "invalid rack");
    check(|options| options.limits.part_bytes = 0, "limits.part_bytes 0");
    check(|options| options.limits.journal_segment_bytes = 5000, "multiple of 4096");
    check(|options| options.timeouts.failure = Default::default(), "timeouts.failure");
    let _listener = TcpListener::bind(&cluster.file.get_addresses()[0]).unwrap();
    check(|_| {}, "the port is already in use");
}

#[test]
fn nodes_on_one_host_are_one_machine_by_default() {
    let cluster = TestCluster::prepare(build_app(), Limits::default());
    let start_node = |index| {
        let mut options = NodeOptions { machine: None, ..cluster.build_options(index) };
        // The first node takes the default address, which is the first listed one.
        options.address.take_if(|_| index == 0);
        Node::start(&cluster.app, &cluster.file, options).unwrap()
    };
    let _nodes = [0, 1, 2].map(start_node);
    let error = Client::create_cluster(&cluster.file, TIMEOUT).unwrap_err().to_string();
    assert!(error.contains("at least 2 machines"), "{error}");
}

#[test]
fn a_damaged_journal_is_kept_and_the_node_rejoins_empty() {
    check_rejoin_after_damage(|segments| {
        segments.first_entry().unwrap().into_mut()[..8192].fill(0x55);
    });
}

#[test]
fn a_journal_without_its_last_batch_is_kept_and_the_node_rejoins_empty() {
    check_rejoin_after_damage(|segments| {
        let blocks = segments.values_mut().flat_map(|segment| segment.chunks_mut(4096));
        let get_number =
            |header: &&mut [u8]| u64::from_le_bytes(header[16..24].try_into().unwrap());
        blocks.filter(|block| block.starts_with(b"SQMJ")).max_by_key(get_number).unwrap().fill(0);
    });
}

fn check_rejoin_after_damage(damage_segments: fn(&mut BTreeMap<PathBuf, Vec<u8>>)) {
    let mut cluster = TestCluster::start(build_app());
    let client = cluster.connect("test");
    increment_counters(&client, 1);
    cluster.stop_node(0);
    let entries = fs::read_dir(&list_journals(&cluster, 0)[0]).unwrap();
    let mut segments: BTreeMap<_, _> = (entries.map(|entry| entry.unwrap().path()))
        .filter(|path| !path.ends_with("high-water-mark"))
        .map(|path| (path.clone(), fs::read(path).unwrap()))
        .collect();
    damage_segments(&mut segments);
    segments.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());

    cluster.start_node(0);
    wait_until("a new journal exists", || (list_journals(&cluster, 0).len() == 2).then_some(()));
    client.wait_until_redundant().unwrap();
    increment_counters(&client, 2);
    for (path, bytes) in segments {
        assert!(fs::read(&path).unwrap() == bytes, "{path:?} of the damaged journal has changed");
    }
}

#[test]
fn a_disk_error_stops_the_node_and_frees_its_port() {
    let mut cluster = TestCluster::prepare(build_app(), Limits::default());
    cluster.start_all();
    // The first write, which the creation causes, cannot create its segment file.
    fs::remove_dir_all(cluster.get_data_directory(0)).unwrap();
    fs::write(cluster.get_data_directory(0), "").unwrap();
    // The result depends on whether the node answers before its write fails.
    let _ = Client::create_cluster(&cluster.file, std::time::Duration::from_secs(2));
    let address = &cluster.file.get_addresses()[0];
    wait_until("the port is free", || TcpListener::bind(address).ok());
    let result = cluster.nodes[0].take().unwrap().wait();
    assert!(matches!(result, Err(NodeError::Disk(_))), "{result:?}");
}

#[test]
fn a_query_function_that_panics_or_blocks_does_not_affect_the_node() {
    static GATE: Mutex<()> = Mutex::new(());
    static ENTERED_COUNT: Mutex<usize> = Mutex::new(0);
    let cluster = TestCluster::start(build_app().on_query(|request| {
        assert_ne!(request, b"panic", "planted failure");
        *ENTERED_COUNT.lock().unwrap() += 1;
        drop(GATE.lock());
        request.to_ascii_uppercase()
    }));
    let client = cluster.connect("test");
    let query_nodes = |request: &[u8]| -> Vec<Vec<u8>> {
        client.query_nodes(request).unwrap().into_iter().map(|(_, answer)| answer).collect()
    };
    assert_eq!(query_nodes(b"panic"), [b""; 3]);
    std::thread::scope(|scope| {
        let _gate = GATE.lock().unwrap();
        scope.spawn(|| query_nodes(b"blocked"));
        wait_until("every node blocks", || (*ENTERED_COUNT.lock().unwrap() == 3).then_some(()));
        increment_counters(&client, 1);
    });
    assert_eq!(query_nodes(b"abc"), [b"ABC"; 3]);
}

#[test]
fn usage_is_reported() {
    let cluster = TestCluster::start(build_app());
    let client = cluster.connect("test");
    let get_usage = || client.get_status().unwrap().nodes[0].usage;
    let usage = wait_until("the node answers", get_usage);
    assert!(!usage.cpu_time.is_zero() && usage.peak_rss_bytes > 1 << 20, "{usage:?}");
    assert!(usage.network_bytes_sent > 0 && usage.disk_bytes_written > 0, "{usage:?}");
}

#[test]
fn a_data_directory_takes_a_new_version_and_refuses_another_application() {
    let mut cluster = TestCluster::start(build_app());
    increment_counters(&cluster.connect("test"), 1);
    cluster.stop_all();
    let start_node = |app: App| Node::start(&app, &cluster.file, cluster.build_options(0));
    // A version without the group must not make the directory forget its placement.
    start_node(App::new("node", 2)).unwrap().stop().unwrap();
    let identity_path = cluster.get_data_directory(0).join("identity");
    let identity = fs::read(&identity_path).unwrap();
    for (app, expected) in [
        (App::new("other", 1).register::<Counter>(), r#"application "node", not to "other""#),
        (App::new("node", 3).register::<Vertex>(), "has group 1 with Placement::Hash"),
    ] {
        let error = start_node(app).err().unwrap().to_string();
        assert!(error.contains(expected), "{expected:?} is not in {error:?}");
        assert_eq!(fs::read(&identity_path).unwrap(), identity);
    }
    cluster.app = App::new("node", 4).register::<Counter>();
    cluster.start_all();
    increment_counters(&cluster.connect("test"), 2);
}

#[test]
fn a_data_directory_without_data_takes_any_application() {
    let mut cluster = TestCluster::prepare(App::new("other", 1), Limits::default());
    cluster.start_all();
    cluster.stop_all();
    cluster.app = build_app();
    cluster.start_all();
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    increment_counters(&cluster.connect("test"), 1);
}

#[test]
fn a_graph_for_a_hashed_group_moves_no_actor() {
    let cluster = TestCluster::start(build_app());
    let client = Client::connect_anonymous(&cluster.file).unwrap();
    let place_graph = || client.place_graph::<Vertex>((0..99).map(|key| (key, key + 1)));
    // The nodes ignore the graph, and once the group has actors, the client refuses it.
    client.set_timeout(Duration::from_millis(500));
    let result = place_graph();
    assert!(matches!(result, Err(ClientError::Timeout { .. })), "{result:?}");
    increment_counters(&cluster.connect("test"), 1);
    client.set_timeout(TIMEOUT);
    let result = place_graph();
    assert!(
        matches!(result, Err(ClientError::Graph(GraphError::HasHashedActors(_)))),
        "{result:?}"
    );
    increment_counters(&cluster.connect("test"), 2);
}
