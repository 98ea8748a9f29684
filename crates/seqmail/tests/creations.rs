//! Two creations of a cluster with copies of one cluster file, and commands that must not trust a cached table.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use seqmail::testing::{TIMEOUT, TestCluster, allocate_address, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, CheckpointError, Client, ClientError, ClusterFile, Context,
    CreationError, Node, NodeError, NodeOptions,
};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const READER: &str = "reader";
const KEY_COUNT: u64 = 64;

#[derive(Serialize, Deserialize)]
struct Counter(u64);

impl Actor for Counter {
    const GROUP: u16 = 1;
    type Message = u64;

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, amount: &u64) {
        self.0 += amount;
        if context.get_key() == 0 {
            context.emit(READER, amount).unwrap();
        }
    }
}

fn start_cluster() -> TestCluster {
    TestCluster::start(App::new("creations", 1).register::<Counter>())
}

fn add_to_counters(cluster: &TestCluster, amount: u64) {
    let client = cluster.connect("sender");
    let sends = (0..KEY_COUNT).map(|key| client.start_send(Address::<Counter>::new(key), &amount));
    sends.collect::<Vec<_>>().iter().for_each(|send| send.wait().unwrap());
}

fn wait_for_totals(cluster: &TestCluster, expected: u64) {
    let client = cluster.connect("checker");
    for address in (0..KEY_COUNT).map(Address::<Counter>::new) {
        wait_until("the counter has the total", || {
            client.read(address).unwrap().filter(|counter| counter.0 == expected)
        });
    }
}

/// Stops the cluster at a table version above a new cluster's. Node 2's disk moves to the result.
fn end_first_creation(cluster: &mut TestCluster) -> TempDir {
    for index in [0, 1, 0] {
        cluster.stop_node(index);
        cluster.start_node(index);
        cluster.connect("sender").wait_until_redundant().unwrap();
    }
    cluster.stop_all();
    let leftover = TempDir::new().unwrap();
    fs::rename(cluster.get_data_directory(2), leftover.path()).unwrap();
    (0..2).for_each(|index| cluster.wipe_node(index));
    leftover
}

/// Lists a new address in place of node 2's.
fn replace_last_address(cluster: &mut TestCluster) {
    let addresses = [&cluster.file.get_addresses()[..2], &[allocate_address()]].concat();
    cluster.file = replace_addresses(&cluster.file, &addresses);
}

/// Writes a copy of `file` with `addresses` and without its creation record.
fn write_copy(file: &ClusterFile, addresses: &[String], directory: &Path) -> PathBuf {
    let original_directory = TempDir::new().unwrap();
    let original_path = original_directory.path().join("cluster.toml");
    file.save_new(&original_path).unwrap();
    let mut content: toml::Table = fs::read_to_string(original_path).unwrap().parse().unwrap();
    content["addresses"] = addresses.to_vec().into();
    let path = directory.join("cluster.toml");
    fs::write(&path, content.to_string()).unwrap();
    path
}

/// Returns a copy that has no record, and whose directory cannot take one.
fn replace_addresses(file: &ClusterFile, addresses: &[String]) -> ClusterFile {
    ClusterFile::load(&write_copy(file, addresses, TempDir::new().unwrap().path())).unwrap()
}

fn drop_record(file: &ClusterFile) -> ClusterFile {
    replace_addresses(file, file.get_addresses())
}

/// Returns a copy with `addresses` and with the record of `file`.
fn copy_with_record(file: &ClusterFile, addresses: &[String]) -> ClusterFile {
    let directory = TempDir::new().unwrap();
    file.save_new(&directory.path().join("original.toml")).unwrap();
    ClusterFile::load(&write_copy(file, addresses, directory.path())).unwrap()
}

fn get_record_path(file: &ClusterFile, directory: &Path) -> PathBuf {
    directory.join(format!("cluster-{:016x}.creation", file.get_cluster_id()))
}

/// Waits until a client of the new cluster has been rejected by the node at `file`'s last address.
fn wait_until_rejected(file: &ClusterFile) {
    let client = Client::connect_anonymous(file).unwrap();
    wait_until("status names the node of the other creation", || {
        let nodes = client.get_status().ok()?.nodes;
        let failure = nodes[2].failure.as_ref()?.to_string();
        (failure.contains("belongs to creation") && nodes[0].status.is_some()).then_some(())
    });
}

#[test]
fn leftover_node_changes_nothing_in_a_new_or_restored_cluster() {
    for is_restored in [false, true] {
        let mut cluster = start_cluster();
        add_to_counters(&cluster, 7);
        let checkpoints = TempDir::new().unwrap();
        let checkpoint = cluster.connect("sender").write_checkpoint(checkpoints.path()).unwrap();
        let leftover = end_first_creation(&mut cluster);
        let options =
            NodeOptions { data_directory: leftover.path().into(), ..cluster.build_options(2) };
        let old_file = cluster.file.clone();

        replace_last_address(&mut cluster);
        cluster.start_all();
        if is_restored {
            Client::restore_cluster(&cluster.file, &cluster.app, &checkpoint, TIMEOUT).unwrap();
        } else {
            Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
        }
        add_to_counters(&cluster, 100);
        let expected = if is_restored { 107 } else { 100 };

        let old_node = Node::start(&cluster.app, &old_file, options).unwrap();
        wait_until_rejected(&copy_with_record(&cluster.file, old_file.get_addresses()));
        wait_for_totals(&cluster, expected);
        // The leftover node dials this address, and must not give the empty disk its table.
        cluster.connect("sender").wait_until_redundant().unwrap();
        cluster.stop_node(0);
        cluster.wipe_node(0);
        cluster.start_node(0);
        cluster.connect("sender").wait_until_redundant().unwrap();
        old_node.stop().unwrap();
        cluster.stop_all();
        cluster.start_all();
        wait_for_totals(&cluster, expected);
    }
}

#[test]
fn new_clients_ignore_a_listed_node_of_an_earlier_creation() {
    let mut cluster = start_cluster();
    let leftover = end_first_creation(&mut cluster);
    let old_file = cluster.file.clone();
    cluster.file = drop_record(&old_file);
    cluster.start_all();
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    add_to_counters(&cluster, 100);
    cluster.connect("sender").wait_until_redundant().unwrap();
    cluster.stop_node(2);
    cluster.wipe_node(2);
    fs::rename(leftover.path(), cluster.get_data_directory(2)).unwrap();
    let error = Node::start(&cluster.app, &cluster.file, cluster.build_options(2)).err().unwrap();
    assert!(matches!(error, NodeError::OtherCreation { .. }), "{error}");
    let _old_node = Node::start(&cluster.app, &old_file, cluster.build_options(2)).unwrap();
    // Each client starts at a random address.
    for _ in 0..10 {
        wait_until_rejected(&cluster.file);
        wait_for_totals(&cluster, 100);
    }
}

#[test]
fn clients_and_emptied_nodes_keep_to_the_recorded_creation() {
    check_creation_choice(&["a", "b", "c", "d", "e"]);
}

/// Without the emptied node, the current creation has 4 addresses to 3, but 2 machines to 3.
#[test]
fn emptied_node_ignores_an_earlier_creation_with_more_machines_but_fewer_addresses() {
    check_creation_choice(&["a", "a", "b", "b", "c"]);
}

/// Without the emptied node, the current creation has 2 addresses to 3.
#[test]
fn recorded_creation_is_used_although_an_earlier_one_has_most_addresses() {
    check_creation_choice(&["a", "b", "c"]);
}

/// Creates a second cluster with a node for each of `machines`, and repeatedly empties the last.
fn check_creation_choice(machines: &[&str]) {
    let mut cluster = start_cluster();
    add_to_counters(&cluster, 7);
    let old_addresses = cluster.file.get_addresses().to_vec();
    let addresses: Vec<_> = machines.iter().map(|_| allocate_address()).collect();
    let new_file = replace_addresses(&cluster.file, &addresses);
    let directory = TempDir::new().unwrap();
    let start_node = |cluster: &TestCluster, file, index: usize, machine: String| {
        let options = NodeOptions {
            data_directory: directory.path().join(format!("{machine}-{index}")),
            address: Some(addresses[index].clone()),
            machine: Some(machine),
            ..cluster.build_options(0)
        };
        Node::start(&cluster.app, file, options).unwrap()
    };
    let mut nodes: Vec<_> = (0..machines.len())
        .map(|index| start_node(&cluster, &new_file, index, machines[index].to_owned()))
        .collect();
    Client::create_cluster(&new_file, TIMEOUT).unwrap();

    let mixed_file = copy_with_record(&new_file, &[&old_addresses[..], &addresses].concat());
    // Both creations work, and each client starts at a random address.
    cluster.file = mixed_file.clone();
    (0..20).for_each(|_| add_to_counters(&cluster, 5));
    cluster.file = new_file.clone();
    wait_for_totals(&cluster, 100);
    for attempt in 0..6 {
        nodes.pop().unwrap().stop().unwrap();
        nodes.push(start_node(
            &cluster,
            &mixed_file,
            nodes.len(),
            format!("replacement-{attempt}"),
        ));
        let client = cluster.connect("checker");
        wait_until("the emptied node has joined", || {
            let table = client.get_status().ok()?.table?;
            let mut members = table.members.values();
            members.any(|member| member.machine == format!("replacement-{attempt}")).then_some(())
        });
        client.wait_until_redundant().unwrap();
    }
}

#[test]
fn processes_without_a_record_stop_at_two_differing_answers() {
    let first = start_cluster();
    let mut second = TestCluster::prepare(first.app.clone(), Default::default());
    second.file = replace_addresses(&first.file, second.file.get_addresses());
    second.start_all();
    Client::create_cluster(&second.file, TIMEOUT).unwrap();
    let addresses = [first.file.get_addresses(), &second.file.get_addresses()[..1]].concat();
    let mixed_file = replace_addresses(&first.file, &addresses);

    for _ in 0..10 {
        let error = Client::connect(&mixed_file, &first.app, "sender").unwrap_err();
        assert!(matches!(error, ClientError::CreationConflict(_)), "{error}");
        assert!(error.to_string().contains(&addresses[3]), "{error}");
        let error = Client::connect_anonymous(&mixed_file).unwrap().get_status().unwrap_err();
        assert!(matches!(error, ClientError::CreationConflict(_)), "{error}");
    }
    let options = NodeOptions {
        data_directory: first.get_data_directory(3),
        address: Some(allocate_address()),
        machine: Some("added".to_owned()),
        ..first.build_options(0)
    };
    let error = Node::start(&first.app, &mixed_file, options.clone()).unwrap().wait().unwrap_err();
    assert!(matches!(error, NodeError::CreationConflict(_)), "{error}");

    // The node has stored nothing, so it joins once the answers agree.
    drop(second);
    let _node = Node::start(&first.app, &mixed_file, options).unwrap();
    let client = Client::connect_anonymous(&drop_record(&mixed_file)).unwrap();
    wait_until("the node has joined", || {
        client.get_status().unwrap().table.filter(|table| table.members.len() == 4)
    });
}

#[test]
fn creator_and_nodes_record_the_creation_beside_their_files() {
    let mut cluster = TestCluster::prepare(App::new("creations", 1), Default::default());
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let [node_path, creator_path] = directories
        .each_ref()
        .map(|directory| write_copy(&cluster.file, cluster.file.get_addresses(), directory.path()));
    let [node_record, creator_record] =
        directories.each_ref().map(|directory| get_record_path(&cluster.file, directory.path()));
    cluster.file = ClusterFile::load(&node_path).unwrap();
    cluster.start_all();
    Client::create_cluster(&ClusterFile::load(&creator_path).unwrap(), TIMEOUT).unwrap();
    let table = cluster.connect("checker").get_status().unwrap().table.unwrap();
    let expected = format!("{}\n", table.creation_id);
    assert_eq!(fs::read_to_string(creator_record).unwrap(), expected);
    assert_eq!(wait_until("a node records", || fs::read_to_string(&node_record).ok()), expected);

    // Nodes of earlier releases have a table and no record.
    cluster.stop_all();
    fs::remove_file(&node_record).unwrap();
    cluster.file = ClusterFile::load(&node_path).unwrap();
    cluster.start_node(0);
    assert_eq!(fs::read_to_string(&node_record).unwrap(), expected);

    fs::write(&node_record, format!("\u{feff}{}\r\n", table.creation_id)).unwrap();
    ClusterFile::load(&node_path).unwrap();
    fs::write(&node_record, &expected[..10]).unwrap();
    let error = ClusterFile::load(&node_path).unwrap_err().to_string();
    assert!(error.contains(".creation: expected 16 hexadecimal digits"), "{error}");
    // The record is not that of a new cluster file at the same path.
    fs::remove_file(&node_path).unwrap();
    let addresses = cluster.file.get_addresses().to_vec();
    ClusterFile::generate(addresses).unwrap().save_new(&node_path).unwrap();
    ClusterFile::load(&node_path).unwrap();
}

#[test]
fn create_and_restore_refuse_a_file_that_has_served_another_creation() {
    let (mut cluster, directory) = (start_cluster(), TempDir::new().unwrap());
    let checkpoint = cluster.connect("sender").write_checkpoint(directory.path()).unwrap();
    let recorded_file = cluster.file.clone();
    // The record is only the creator's, and then only the nodes'.
    for is_creator_recorded in [true, false] {
        cluster.stop_all();
        (0..3).for_each(|index| cluster.wipe_node(index));
        let mut files = [recorded_file.clone(), drop_record(&recorded_file)];
        files.rotate_left(usize::from(is_creator_recorded));
        let [node_file, creator_file] = files;
        cluster.file = node_file;
        cluster.start_all();
        let error = Client::create_cluster(&creator_file, TIMEOUT).unwrap_err();
        assert!(matches!(error, ClientError::Creation(CreationError::ClusterFileUsed { .. })));
        assert!(error.to_string().contains("run `init`"), "{error}");
        let result = Client::restore_cluster(&creator_file, &cluster.app, &checkpoint, TIMEOUT);
        assert_eq!(result.unwrap_err().to_string(), error.to_string());
        let status = Client::connect_anonymous(&creator_file).unwrap().get_status().unwrap();
        assert!(status.nodes.into_iter().all(|node| node.status.unwrap().table_version == 0));
    }
}

#[test]
fn surviving_client_is_rejected_and_leaves_the_next_outputs() {
    let mut cluster = start_cluster();
    let reader = cluster.connect(READER);
    add_to_counters(&cluster, 1);
    reader.acknowledge(reader.receive().unwrap().number).unwrap();
    cluster.stop_all();
    (0..3).for_each(|index| cluster.wipe_node(index));
    cluster.file = drop_record(&cluster.file);
    cluster.start_all();
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    [2, 3].into_iter().for_each(|amount| add_to_counters(&cluster, amount));

    let error = reader.receive_timeout(TIMEOUT).unwrap_err();
    assert!(error.to_string().contains("belongs to creation"), "{error}");
    let successor = cluster.connect(READER);
    assert_eq!([(); 2].map(|()| successor.receive().unwrap().decode::<u64>()), [Ok(2), Ok(3)]);
}

#[test]
fn commands_do_not_succeed_on_a_cached_table() {
    let mut cluster = start_cluster();
    let client = cluster.connect("operator");
    let node_id = *client.get_status().unwrap().table.unwrap().members.keys().next().unwrap();
    // The last node still answers, but cannot know whether the others have changed the table.
    (0..2).for_each(|index| cluster.stop_node(index));
    client.set_timeout(Duration::from_millis(300));
    let result = client.continue_run();
    assert!(
        matches!(result, Err(CheckpointError::Client(ClientError::Timeout { .. }))),
        "{result:?}"
    );
    assert!(matches!(client.undrain(node_id), Err(ClientError::Timeout { .. })));

    (0..2).for_each(|index| cluster.start_node(index));
    client.set_timeout(TIMEOUT);
    client.continue_run().unwrap();
}

/// A request that has timed out can still be in flight, and only a table change voids it.
#[test]
fn cancelled_drain_and_repeated_stop_change_the_table() {
    let (cluster, directory) = (start_cluster(), TempDir::new().unwrap());
    let client = cluster.connect("operator");
    let get_table = || client.get_status().unwrap().table.unwrap();
    let node_id = get_table().controllers[0];
    client.undrain(node_id).unwrap();
    assert_eq!(get_table().members[&node_id].drain_sequence, 1);

    let [first_run, second_run] = [(); 2].map(|()| {
        client.write_checkpoint_and_stop(directory.path()).unwrap();
        get_table().run
    });
    assert!(first_run != second_run && first_run.phase == second_run.phase);
}

#[test]
fn concurrent_drains_leave_enough_machines() {
    let app = App::new("creations", 1).register::<Counter>();
    let mut cluster = TestCluster::prepare_nodes(app, Default::default(), 4);
    cluster.start_all();
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    let client = cluster.connect("operator");
    client.wait_until_redundant().unwrap();
    let table = client.get_status().unwrap().table.unwrap();
    // Each command waits for this address, so all check the same table.
    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_address = silent_listener.local_addr().unwrap().to_string();
    let addresses = [cluster.file.get_addresses(), &[silent_address]].concat();
    let file = replace_addresses(&cluster.file, &addresses);
    let drain_node = |node_id| {
        let client = Client::connect_anonymous(&file).unwrap();
        client.set_timeout(TIMEOUT);
        client.drain(node_id)
    };
    let errors: Vec<_> = thread::scope(|scope| {
        let drains: Vec<_> =
            table.members.keys().map(|id| scope.spawn(|| drain_node(*id))).collect();
        drains.into_iter().filter_map(|drain| drain.join().unwrap().err()).collect()
    });
    assert_eq!(errors.len(), 3, "{errors:?}");
    assert!(
        errors.iter().all(|error| matches!(error, ClientError::TooFewMachines { .. })),
        "{errors:?}"
    );
}

#[test]
fn emptied_node_takes_no_table_while_only_a_leftover_node_runs() {
    let mut cluster = start_cluster();
    let leftover = end_first_creation(&mut cluster);
    fs::rename(leftover.path(), cluster.get_data_directory(2)).unwrap();
    cluster.start_node(2);
    cluster.file = drop_record(&cluster.file);
    cluster.start_node(1);
    // Longer than the check waits for node 0, which may have the current creation.
    thread::sleep(Duration::from_secs(3));
    let file = replace_addresses(&cluster.file, &cluster.file.get_addresses()[..2]);
    let client = Client::connect_anonymous(&file).unwrap();
    let status = wait_until("node 1 answers", || client.get_status().ok()?.nodes.remove(1).status);
    assert_eq!(status.table_version, 0);
}
