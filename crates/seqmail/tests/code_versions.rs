//! Nodes without a launcher run one version of the code, unless an operator upgrades them.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use seqmail::testing::{TIMEOUT, TestCluster, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Client, Code, CodeUpgrade, Context, Limits, Node, NodeOptions,
    Placement,
};
use serde::{Deserialize, Serialize};

const ACTOR_COUNT: u64 = 60;

#[derive(Default, Serialize, Deserialize)]
struct Counter<const INCREMENT: u64>(u64);

impl<const INCREMENT: u64> Actor for Counter<INCREMENT> {
    const GROUP: u16 = 1;
    type Message = u8;

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, _: &u8) {
        self.0 += INCREMENT;
    }
}

/// `Counter` after an edit of its placement.
#[derive(Serialize, Deserialize)]
struct GraphCounter(u64);

impl Actor for GraphCounter {
    const GROUP: u16 = 1;
    const PLACEMENT: Placement = Placement::Graph;
    type Message = u8;

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, _: &u8) {}
}

/// The name and version never change, as after an edit.
fn build_app<const INCREMENT: u64>() -> App {
    let files = [("helper.py", INCREMENT), ("model.py", 0)];
    let files = files.map(|(name, value)| (name.to_owned(), value.to_string().into_bytes()));
    let code = Code::Files(Arc::new(BTreeMap::from(files)));
    App::new("counter", 1).register::<Counter<INCREMENT>>().set_code(code)
}

fn get_code_id(app: &App) -> String {
    app.get_code().compute_version().unwrap().id
}

fn start_node(cluster: &mut TestCluster, index: usize, app: &App, code_upgrade: CodeUpgrade) {
    let options = NodeOptions { code_upgrade, ..cluster.build_options(index) };
    cluster.nodes[index] = Some(Node::start(app, &cluster.file, options).unwrap());
}

/// The client is another program than the nodes.
#[track_caller]
fn increment_counters(cluster: &TestCluster, expected_value: u64) {
    let app = App::new("counter", 1).register::<Counter<1>>();
    let client = Client::connect_with_timeout(&cluster.file, &app, "test", TIMEOUT).unwrap();
    let addresses: Vec<_> = (0..ACTOR_COUNT).map(Address::<Counter<1>>::new).collect();
    let read_values = || {
        let counters = client.read_many(&addresses).unwrap().into_iter();
        counters.map(|counter| counter.unwrap_or_default().0).collect::<Vec<_>>()
    };
    let old_values = read_values();
    addresses.iter().for_each(|address| client.send(*address, &0).unwrap());
    let values = wait_until("every counter has changed", || {
        Some(read_values()).filter(|new| new.iter().zip(&old_values).all(|(new, old)| new != old))
    });
    assert_eq!(values, [expected_value; ACTOR_COUNT as usize]);
}

#[test]
fn data_directory_refuses_other_code_and_other_parameters() {
    let mut cluster = TestCluster::start(build_app::<1>());
    increment_counters(&cluster, 1);
    cluster.stop_all();
    let old_id = get_code_id(&cluster.app);
    let parameters = toml::toml!(rate = 2);
    let stale_upgrade = CodeUpgrade::From(get_code_id(&build_app::<2>()));
    for (app, options, expected) in [
        (build_app::<1000>(), cluster.build_options(0), "differs in helper.py from"),
        (
            build_app::<1000>(),
            NodeOptions { code_upgrade: stale_upgrade, ..cluster.build_options(0) },
            "differs in helper.py from",
        ),
        (build_app::<1>(), NodeOptions { parameters, ..cluster.build_options(0) }, "[application]"),
    ] {
        let error = Node::start(&app, &cluster.file, options).err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
        assert!(error.contains(&format!("--upgrade-from {old_id}")), "{error}");
    }
    cluster.start_all();
    increment_counters(&cluster, 2);
}

#[test]
fn node_with_other_code_on_an_empty_disk_is_not_admitted() {
    check_not_admitted(&build_app::<1000>(), CodeUpgrade::Refused);
}

#[test]
fn upgraded_node_with_another_placement_on_an_empty_disk_is_not_admitted() {
    let app = App::new("counter", 1).register::<GraphCounter>();
    check_not_admitted(&app, CodeUpgrade::From(get_code_id(&build_app::<1>())));
}

#[test]
fn graph_is_refused_for_hashed_actors_whose_placement_no_node_has_recorded() {
    let cluster = TestCluster::start(build_app::<1>());
    increment_counters(&cluster, 1);
    let directory = tempfile::TempDir::new().unwrap();
    let checkpoint = cluster.connect("test").write_checkpoint_and_stop(directory.path()).unwrap();
    let app = App::new("counter", 1).register::<GraphCounter>();
    let mut restored = TestCluster::prepare(app, Limits::default());
    restored.start_all();
    Client::restore_cluster(&restored.file, &cluster.app, &checkpoint, TIMEOUT).unwrap();
    let client = restored.connect("test");
    let error = client.place_graph::<GraphCounter>([(0, 1)]).unwrap_err().to_string();
    assert!(error.contains("has actors that were placed by hash"), "{error}");
    assert!(client.get_status().unwrap().table.unwrap().shard_map.graphs.is_empty());
}

fn check_not_admitted(app: &App, code_upgrade: CodeUpgrade) {
    let mut cluster = TestCluster::start(build_app::<1>());
    cluster.stop_node(0);
    cluster.wipe_node(0);
    start_node(&mut cluster, 0, app, code_upgrade);
    (1..=10).for_each(|value| increment_counters(&cluster, value));
    let client = Client::connect_anonymous(&cluster.file).unwrap();
    let status = wait_until("the node answers", || {
        let mut nodes = client.get_status().unwrap().nodes.into_iter();
        nodes.find(|node| node.address == cluster.file.get_addresses()[0])?.status
    });
    assert_eq!((status.is_joined, status.table_version), (false, 0));

    // The wrong program has left nothing that would refuse the right one.
    cluster.stop_node(0);
    cluster.start_node(0);
    cluster.connect("test").wait_until_redundant().unwrap();
}

#[test]
fn creation_names_the_code_that_differs() {
    let mut cluster = TestCluster::prepare(build_app::<1>(), Limits::default());
    (0..2).for_each(|index| cluster.start_node(index));
    start_node(&mut cluster, 2, &build_app::<1000>(), CodeUpgrade::Refused);
    let error = Client::create_cluster(&cluster.file, TIMEOUT).unwrap_err().to_string();
    assert!(error.contains("differs in helper.py from"), "{error}");
    assert!(error.contains(&cluster.file.get_addresses()[2]), "{error}");
}

#[test]
fn rolling_upgrade_keeps_the_cluster_serving_and_is_recorded() {
    let mut cluster = TestCluster::start(build_app::<1>());
    increment_counters(&cluster, 1);
    let (old_id, new_app) = (get_code_id(&cluster.app), build_app::<1000>());
    for index in 0..3 {
        cluster.stop_node(index);
        start_node(&mut cluster, index, &new_app, CodeUpgrade::From(old_id.clone()));
        let client = cluster.connect("test");
        wait_until("every node is a member", || {
            let mut nodes = client.get_status().unwrap().nodes.into_iter();
            nodes.all(|node| node.status.is_some_and(|status| status.is_joined)).then_some(())
        });
        client.wait_until_redundant().unwrap();
    }
    increment_counters(&cluster, 1001);

    cluster.stop_all();
    assert!(Node::start(&cluster.app, &cluster.file, cluster.build_options(0)).is_err());
    cluster.app = new_app;
    cluster.start_all();
    increment_counters(&cluster, 2001);
    let directory = tempfile::tempdir().unwrap();
    let checkpoint = cluster.connect("test").write_checkpoint(directory.path()).unwrap();
    let configuration: serde_json::Value =
        serde_json::from_str(&checkpoint.get_description().configuration).unwrap();
    let ids: Vec<_> = configuration["code"].as_array().unwrap().iter().map(|v| &v["id"]).collect();
    assert_eq!(ids, [&old_id, &get_code_id(&cluster.app)]);
}

#[test]
fn node_with_a_damaged_code_record_rejoins() {
    let mut cluster = TestCluster::start(build_app::<1>());
    cluster.stop_all();
    fs::write(cluster.get_data_directory(0).join("code.json"), [0; 100]).unwrap();
    cluster.start_all();
    increment_counters(&cluster, 1);
}
