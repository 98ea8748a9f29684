//! One disk fault beside absent machines, on real sockets and files.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};

use seqmail::testing::{TIMEOUT, TestCluster, allocate_address, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, CheckpointError, Client, ClientError, ClusterFile, Context,
    Limits, Mismatch, Node, NodeId, NodeOptions, NodeStatus, ReplyTo, SessionError,
};
use seqmail_core::format::codec::Reader;
use seqmail_core::format::encode_value;
use seqmail_core::format::peer::DiskMark;
use seqmail_core::id::Incarnation;
use serde::{Deserialize, Serialize};

const NAME: &str = "test";
const COUNTER: Address<Counter> = Address::new(1);

#[derive(Serialize, Deserialize)]
struct Counter(u32);

impl Actor for Counter {
    const GROUP: u16 = 1;
    type Message = ReplyTo<u32>;

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, reply_to: &ReplyTo<u32>) {
        self.0 += 1;
        context.reply(*reply_to, &self.0).unwrap();
    }
}

const EMITTER: Address<Emitter> = Address::new(1);

/// Sends one output to the client that a message names.
#[derive(Serialize, Deserialize)]
struct Emitter;

impl Actor for Emitter {
    const GROUP: u16 = 2;
    type Message = String;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, client_name: &String) {
        context.emit(client_name, &0u32).unwrap();
    }
}

/// The files of a data directory, by relative path.
type DiskCopy = BTreeMap<PathBuf, Vec<u8>>;

fn build_app() -> App {
    App::new("recovery-test", 1).register::<Counter>().register::<Emitter>()
}

fn start_cluster(node_count: usize) -> TestCluster {
    let mut cluster = TestCluster::prepare_nodes(build_app(), Limits::default(), node_count);
    cluster.start_all();
    create_cluster(&cluster);
    cluster
}

fn create_cluster(cluster: &TestCluster) {
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    cluster.connect(NAME).wait_until_redundant().unwrap();
}

fn connect_anonymously(cluster: &TestCluster) -> Client {
    let client = Client::connect_anonymous(&cluster.file).unwrap();
    client.set_timeout(TIMEOUT);
    client
}

fn increment_counter(cluster: &TestCluster) -> u32 {
    cluster.connect(NAME).request(COUNTER, |reply_to| reply_to).unwrap()
}

fn get_node_id(cluster: &TestCluster, index: usize) -> NodeId {
    let status = connect_anonymously(cluster).get_status().unwrap();
    let node = status.nodes.iter().find(|node| node.address == cluster.file.get_addresses()[index]);
    node.unwrap().status.as_ref().unwrap().node_id
}

fn read_files(root: &Path) -> DiskCopy {
    let entries = fs::read_dir(root).unwrap().map(|entry| entry.unwrap());
    let files = entries.flat_map(|entry| match entry.file_type().unwrap().is_dir() {
        true => (read_files(&entry.path()).into_iter())
            .map(|(path, content)| (Path::new(&entry.file_name()).join(path), content))
            .collect(),
        false => vec![(entry.file_name().into(), fs::read(entry.path()).unwrap())],
    });
    files.collect()
}

/// Restarts the node for a consistent copy.
fn copy_disk(cluster: &mut TestCluster, index: usize) -> DiskCopy {
    cluster.stop_node(index);
    let copy = read_files(&cluster.get_data_directory(index));
    cluster.start_node(index);
    connect_anonymously(cluster).wait_until_redundant().unwrap();
    copy
}

fn restore_disk(cluster: &TestCluster, index: usize, copy: &DiskCopy) {
    cluster.wipe_node(index);
    for (path, content) in copy {
        let path = cluster.get_data_directory(index).join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }
}

fn wait_until_awaited(client: &Client, node_id: NodeId) {
    wait_until("the cluster waits for the node", || {
        client.get_status().ok()?.list_awaited_nodes().contains(&node_id).then_some(())
    });
}

/// Returns the indexes of the nodes that have the counter's commits.
fn find_complete_replicas(cluster: &TestCluster) -> [usize; 2] {
    let table = connect_anonymously(cluster).get_status().unwrap().table.unwrap();
    let assignment = table.get_assignment(table.shard_map.get_shard(COUNTER.into())).unwrap();
    [0, 1].map(|index| assignment.complete[index]).map(|node_id| {
        let address = &table.members[&node_id].address;
        cluster.file.get_addresses().iter().position(|other| other == address).unwrap()
    })
}

/// Whether one of `partners` has journaled a disk mark of the current run of node `index`.
fn has_journaled_mark(cluster: &TestCluster, index: usize, partners: &[usize]) -> bool {
    let status = connect_anonymously(cluster).get_status().unwrap();
    let Some(node) = &status.nodes[index].status else { return false };
    let key = encode_value(&node.node_id);
    let mut files = partners
        .iter()
        .flat_map(|partner| {
            let node_id = status.nodes[*partner].status.as_ref()?.node_id;
            fs::read_dir(cluster.get_data_directory(*partner).join(format!("journal-{node_id}")))
                .ok()
        })
        .flatten()
        .flat_map(|entry| fs::read(entry?.path()));
    files.any(|bytes| {
        memchr::memmem::find_iter(&bytes, &key).any(|start| {
            let entry = Reader::new(&bytes[start + key.len()..]).read_value();
            entry.is_ok_and(|(_, run): (DiskMark, Incarnation)| run == node.incarnation)
        })
    })
}

#[test]
fn old_disk_waits_for_its_peer_and_is_reported() {
    let mut cluster = start_cluster(5);
    let copies: Vec<_> = (0..5).map(|index| copy_disk(&mut cluster, index)).collect();
    let mut count = 0;
    let (old, peer) = wait_until("only the counter's complete replicas run", || {
        // The report needs a partner that has journaled a later disk mark, which commits cause.
        count += 1;
        assert_eq!(increment_counter(&cluster), count);
        let replicas @ [old, peer] = find_complete_replicas(&cluster);
        let others: Vec<_> = (0..5).filter(|index| !replicas.contains(index)).collect();
        if !has_journaled_mark(&cluster, old, &others) {
            return None;
        }
        // Without the others the controller has no quorum, so no failover can follow.
        let nodes = others.iter().map(|index| cluster.nodes[*index].take());
        std::thread::scope(|scope| nodes.for_each(|node| _ = scope.spawn(|| drop(node))));
        if find_complete_replicas(&cluster) == replicas {
            return Some((old, peer));
        }
        others.iter().for_each(|index| cluster.start_node(*index));
        connect_anonymously(&cluster).wait_until_redundant().unwrap();
        None
    });
    let peer_id = get_node_id(&cluster, peer);
    [old, peer].into_iter().for_each(|index| cluster.stop_node(index));
    restore_disk(&cluster, old, &copies[old]);
    (0..5).filter(|index| *index != peer).for_each(|index| cluster.start_node(index));
    let client = connect_anonymously(&cluster);
    wait_until_awaited(&client, peer_id);
    wait_until("the old disk is reported", || {
        let status = client.get_status().unwrap();
        let mut statuses = status.nodes.iter().flat_map(|node| &node.status);
        let old_id = get_node_id(&cluster, old);
        statuses.any(|node| node.has_lost_writes && node.node_id == old_id).then_some(())
    });
    cluster.start_node(peer);
    assert_eq!(increment_counter(&cluster), count + 1);
    assert!(client.audit().unwrap().is_balanced());
}

#[test]
fn two_machines_recover_from_one_wiped_disk() {
    let mut cluster = start_cluster(2);
    for (count, index) in (1..).zip([0, 1]) {
        assert_eq!(increment_counter(&cluster), count);
        cluster.stop_node(index);
        cluster.wipe_node(index);
        cluster.start_node(index);
        connect_anonymously(&cluster).wait_until_redundant().unwrap();
    }
    assert_eq!(increment_counter(&cluster), 3);
}

fn edit_cluster_file(cluster: &TestCluster, old_text: &str, new_text: &str) -> ClusterFile {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.toml");
    cluster.file.save_new(&path).unwrap();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(old_text, new_text)).unwrap();
    ClusterFile::load(&path).unwrap()
}

/// Replaces the cluster file's entry at `index` with `addresses`.
fn replace_listed_address(cluster: &mut TestCluster, index: usize, addresses: &[&str]) {
    let old_entry = format!("{:?}", cluster.file.get_addresses()[index]);
    let new_entries = format!("\"{}\"", addresses.join("\", \""));
    cluster.file = edit_cluster_file(cluster, &old_entry, &new_entries);
}

/// Returns the new address, which the running nodes do not know.
fn append_listed_address(cluster: &mut TestCluster) -> String {
    let index = cluster.nodes.len() - 1;
    let (last, added) = (cluster.file.get_addresses()[index].clone(), allocate_address());
    replace_listed_address(cluster, index, &[&last, &added]);
    cluster.nodes.push(None);
    added
}

#[test]
fn declaration_covers_another_spelling_of_the_address() {
    let mut cluster = TestCluster::prepare_nodes(build_app(), Limits::default(), 2);
    // Only this loopback address has a name. Other tests use higher ports.
    let mut ports = 6000 + (std::process::id() % 1000) as u16..7400;
    let port = ports.find(|port| TcpListener::bind(("127.0.0.1", *port)).is_ok()).unwrap();
    replace_listed_address(&mut cluster, 1, &[&format!("127.0.0.1:{port}")]);
    cluster.start_all();
    create_cluster(&cluster);
    let peer_id = get_node_id(&cluster, 1);
    cluster.stop_node(1);
    replace_listed_address(&mut cluster, 1, &[&format!("localhost:{port}")]);
    let client = connect_anonymously(&cluster);
    client.declare_lost(&[peer_id]).unwrap();
    wait_until("the declaration is recorded", || {
        client.get_status().ok()?.table?.is_lost(peer_id).then_some(())
    });
}

#[test]
fn pending_declaration_also_records_nodes_without_a_controller_vote() {
    let mut cluster = TestCluster::prepare_nodes(build_app(), Limits::default(), 4);
    for index in 0..4 {
        let machine = Some(format!("machine-{}", index / 2));
        let options = NodeOptions { machine, ..cluster.build_options(index) };
        cluster.nodes[index] = Some(Node::start(&cluster.app, &cluster.file, options).unwrap());
    }
    create_cluster(&cluster);
    let lost_ids = [2, 3].map(|index| get_node_id(&cluster, index));
    (2..4).for_each(|index| cluster.stop_node(index));
    append_listed_address(&mut cluster);
    let client = connect_anonymously(&cluster);
    client.declare_lost(&lost_ids).unwrap();
    cluster.start_node(4);
    wait_until("both declarations are recorded", || {
        let table = client.get_status().ok()?.table?;
        lost_ids.iter().all(|id| table.is_lost(*id)).then_some(())
    });
}

#[test]
fn declaration_to_a_running_member_of_two_waits_for_a_listed_machine() {
    let mut cluster = start_cluster(2);
    let peer_id = get_node_id(&cluster, 1);
    cluster.stop_node(1);
    // Only the declaration tells node 0 of the added address.
    let added_address = append_listed_address(&mut cluster);

    let client = connect_anonymously(&cluster);
    client.declare_lost(&[peer_id]).unwrap();
    wait_until("the cluster waits for the added address", || {
        client.get_status().ok()?.list_awaited_addresses().contains(&added_address).then_some(())
    });
    let is_peer_lost = || client.get_status().unwrap().table.unwrap().is_lost(peer_id);
    assert!(!is_peer_lost());
    cluster.start_node(2);
    wait_until("the pending declaration is recorded", || is_peer_lost().then_some(()));
    assert_eq!(increment_counter(&cluster), 1);
}

#[test]
fn further_declaration_replaces_the_pending_one() {
    let mut cluster = start_cluster(2);
    let (peer_id, peer_address) =
        (get_node_id(&cluster, 1), cluster.file.get_addresses()[1].clone());
    cluster.stop_node(1);
    let added_addresses = [append_listed_address(&mut cluster)];
    let client = connect_anonymously(&cluster);
    let wait_for_survey = |awaited: &String, declared: &String| {
        wait_until("the survey waits for one address", || {
            let status = client.get_status().ok()?;
            let survey = status.nodes[0].status.as_ref()?;
            (survey.awaited_addresses == [awaited.clone()]
                && status.list_declared_addresses() == [declared.clone()].into())
            .then_some(())
        })
    };
    client.declare_lost(&[peer_id]).unwrap();
    wait_for_survey(&added_addresses[0], &peer_address);
    client.declare_addresses_lost(&added_addresses).unwrap();
    wait_for_survey(&peer_address, &added_addresses[0]);
    // This call repeats the addresses of the previous one.
    client.declare_lost(&[peer_id]).unwrap();
    wait_until("the declaration is recorded", || {
        client.get_status().ok()?.table?.is_lost(peer_id).then_some(())
    });
}

#[test]
fn machine_that_was_wrongly_declared_lost_keeps_its_commits_and_fails_the_audit() {
    let mut cluster = start_cluster(3);
    let (old, peer, third) = (0, 1, 2);
    let copy = copy_disk(&mut cluster, old);
    cluster.stop_node(third);
    assert_eq!(increment_counter(&cluster), 1);
    let peer_id = get_node_id(&cluster, peer);
    [old, peer].into_iter().for_each(|index| cluster.stop_node(index));
    restore_disk(&cluster, old, &copy);
    [old, third].into_iter().for_each(|index| cluster.start_node(index));
    let client = connect_anonymously(&cluster);
    wait_until_awaited(&client, peer_id);
    client.declare_lost(&[peer_id]).unwrap();
    assert_eq!(increment_counter(&cluster), 1);

    cluster.start_node(peer);
    let report = wait_until("the audit fails", || {
        Some(client.audit().unwrap()).filter(|report| !report.is_balanced())
    });
    let [Mismatch::LostCommits(divergence)] = &report.mismatches[..] else { panic!("{report:?}") };
    assert_eq!(divergence.machine, "machine-1");
    let result = client.write_checkpoint(tempfile::tempdir().unwrap());
    assert!(matches!(result, Err(CheckpointError::LostCommits(_))));

    client.discard_generation(0, &[]).unwrap();
    // At its next start the node sets its journal aside, and rejoins with an empty one.
    cluster.stop_node(peer);
    let journal_path = cluster.get_data_directory(peer).join(format!("journal-{peer_id}"));
    let journal = read_files(&journal_path);
    cluster.start_node(peer);
    client.wait_until_redundant().unwrap();
    assert_ne!(get_node_id(&cluster, peer), peer_id);
    assert!(read_files(&journal_path) == journal);
    let report = client.audit().unwrap();
    assert!(report.is_balanced() && report.possible_losses[0].is_discarded, "{report:?}");
    assert_eq!(increment_counter(&cluster), 2);
}

/// Starts `half` with a cluster file that lacks its lost peer, as the manual says.
fn start_half(cluster: &mut TestCluster, half: [usize; 2]) {
    let peer_entry = format!("{:?},", cluster.file.get_addresses()[1 - half[0]]);
    let file = edit_cluster_file(cluster, &peer_entry, "");
    for index in half {
        let node = Node::start(&cluster.app, &file, cluster.build_options(index));
        cluster.nodes[index] = Some(node.unwrap());
    }
}

/// Runs `action` while only the nodes of `half` run. They keep their indexes in the cluster file.
fn run_half<T>(
    cluster: &mut TestCluster,
    half: [usize; 2],
    action: impl FnOnce(&TestCluster) -> T,
) -> T {
    start_half(cluster, half);
    let result = action(cluster);
    half.into_iter().for_each(|index| cluster.stop_node(index));
    result
}

/// Each of two machines is wrongly told that the other is lost, and continues with a new one.
/// Returns the stopped halves, in the order of their generations. The counter is 1 in both.
fn fork_cluster() -> (TestCluster, [[usize; 2]; 2]) {
    let mut cluster = start_cluster(2);
    assert_eq!(increment_counter(&cluster), 1);
    let node_ids = [0, 1].map(|index| get_node_id(&cluster, index));
    (0..2).for_each(|index| cluster.stop_node(index));
    (0..2).for_each(|_| _ = append_listed_address(&mut cluster));
    let mut halves = [0, 1].map(|survivor| {
        let (half, peer) = ([survivor, survivor + 2], 1 - survivor);
        let generation = run_half(&mut cluster, half, |cluster| {
            let client = connect_anonymously(cluster);
            let addresses =
                [peer, peer + 2].map(|index| cluster.file.get_addresses()[index].clone());
            client.declare_lost_with_addresses(&[node_ids[peer]], &addresses).unwrap();
            wait_until("every shard commits", || {
                let table = client.get_status().ok()?.table?;
                let is_active = table.assignments.iter().all(|entry| entry.is_active());
                Some(table.get_generation()).filter(|generation| is_active && *generation > 0)
            })
        });
        (generation, half)
    });
    halves.sort();
    (cluster, halves.map(|(_, half)| half))
}

/// Waits until all nodes have one table, which admits or excludes each. Returns the excluded indexes.
fn wait_for_merge(cluster: &TestCluster) -> Vec<usize> {
    let client = connect_anonymously(cluster);
    wait_until("one table admits or excludes every node", || {
        let status = client.get_status().ok()?;
        let table = status.table?;
        let mut excluded_indexes = Vec::new();
        for (index, address) in cluster.file.get_addresses().iter().enumerate() {
            let node = status.nodes.iter().find(|node| node.address == *address)?;
            let node = node.status.as_ref().filter(|node| node.table_version == table.version)?;
            if !node.is_joined {
                excluded_indexes.push(table.is_excluded(node.node_id).then_some(index)?);
            }
        }
        Some(excluded_indexes)
    })
}

/// Returns the two generations, once every node refuses sends.
fn wait_for_conflict(cluster: &TestCluster) -> [u64; 2] {
    let client = connect_anonymously(cluster);
    wait_until("every node reports the conflict", || {
        let status = client.get_status().ok()?;
        let has_conflict = |status: &NodeStatus| !status.conflicting_generations.is_empty();
        let is_reported =
            status.nodes.iter().all(|it| it.status.as_ref().is_some_and(has_conflict));
        status.list_conflicts().pop_first().filter(|_| is_reported)
    })
}

#[test]
fn client_that_only_connects_does_not_make_a_generation_displace_accepted_sends() {
    let (mut cluster, [earlier, later]) = fork_cluster();
    assert_eq!(run_half(&mut cluster, earlier, increment_counter), 2);
    run_half(&mut cluster, later, |cluster| {
        assert_eq!(cluster.connect(NAME).read(COUNTER).unwrap().unwrap().0, 1);
    });
    cluster.start_all();
    let [_, later_generation] = wait_for_conflict(&cluster);
    connect_anonymously(&cluster).discard_generation(later_generation, &[]).unwrap();
    assert_eq!(wait_for_merge(&cluster), later);
    assert_eq!(increment_counter(&cluster), 3);
}

#[test]
fn discarded_nodes_join_after_one_immediate_restart() {
    let (mut cluster, halves @ [_, later]) = fork_cluster();
    halves.into_iter().for_each(|half| _ = run_half(&mut cluster, half, increment_counter));
    cluster.start_all();
    let [_, later_generation] = wait_for_conflict(&cluster);
    let client = connect_anonymously(&cluster);
    client.discard_generation(later_generation, &[]).unwrap();
    let status = client.get_status().unwrap();
    let mut statuses = status.nodes.iter().flat_map(|node| &node.status);
    assert!(statuses.all(|node| node.get_generation() != later_generation));
    later.into_iter().for_each(|index| cluster.stop_node(index));
    later.into_iter().for_each(|index| cluster.start_node(index));
    assert!(wait_for_merge(&cluster).is_empty());
}

/// The client's table is that of the later generation, which does not list the lost node.
#[test]
fn earlier_generation_is_kept_after_the_declaration_of_its_lost_voter() {
    let (mut cluster, [earlier, later]) = fork_cluster();
    for (half, count) in [(earlier, 2), (later, 2), (later, 3)] {
        assert_eq!(run_half(&mut cluster, half, increment_counter), count);
    }
    [earlier[0], later[0], later[1]].into_iter().for_each(|index| cluster.start_node(index));
    let client = connect_anonymously(&cluster);
    let ([_, later_generation], lost_id) = wait_until("the earlier generation waits", || {
        let status = client.get_status().ok()?;
        status.list_conflicts().pop_first().zip(status.list_awaited_nodes().pop_first())
    });
    client.declare_lost(&[lost_id]).unwrap();
    let lost_addresses = [cluster.file.get_addresses()[earlier[1]].clone()];
    client.discard_generation(later_generation, &lost_addresses).unwrap();
    assert!(client.get_status().unwrap().table.unwrap().is_lost(lost_id));
}

#[test]
fn generations_that_both_have_accepted_sends_stop_until_either_is_discarded() {
    for (discarded_index, expected_count) in [(0, 4), (1, 3)] {
        let (mut cluster, halves @ [earlier, later]) = fork_cluster();
        for (half, count) in [(earlier, 2), (later, 2), (later, 3)] {
            assert_eq!(run_half(&mut cluster, half, increment_counter), count);
        }
        cluster.start_all();
        let generations = wait_for_conflict(&cluster);
        let client = connect_anonymously(&cluster);
        wait_until("the audit names both nodes of the earlier generation", || {
            let mismatches = client.audit().ok()?.mismatches;
            matches!(mismatches[..], [Mismatch::LostCommits(_), Mismatch::LostCommits(_)])
                .then_some(())
        });
        let result = client.write_checkpoint(tempfile::tempdir().unwrap());
        assert!(matches!(result, Err(CheckpointError::LostCommits(_))));
        assert_eq!(client.discard_generation(0, &[]), Err(ClientError::NoConflict(0)));

        client.discard_generation(generations[discarded_index], &[]).unwrap();
        assert_eq!(wait_for_merge(&cluster), halves[discarded_index]);
        assert_eq!(increment_counter(&cluster), expected_count);
        assert!(client.get_status().unwrap().list_conflicts().is_empty());
        client.write_checkpoint(tempfile::tempdir().unwrap()).unwrap();
    }
}

/// The absent node could otherwise start apart, and accept sends that are then discarded.
#[test]
fn generation_is_not_discarded_while_a_node_may_have_missed_the_conflict() {
    let (mut cluster, [earlier, later]) = fork_cluster();
    [earlier[0], earlier[1], later[0]].into_iter().for_each(|index| cluster.start_node(index));
    let client = connect_anonymously(&cluster);
    let [_, generation] = wait_until("a node reports the conflict", || {
        let status = client.get_status().ok()?;
        let answer_count = status.nodes.iter().filter(|node| node.status.is_some()).count();
        status.list_conflicts().pop_first().filter(|_| answer_count == 3)
    });
    let addresses = [cluster.file.get_addresses()[later[1]].clone()].into();
    let error = ClientError::UnstoppedGeneration { generation, addresses };
    assert_eq!(client.discard_generation(generation, &[]), Err(error));
    cluster.start_node(later[1]);
    wait_for_conflict(&cluster);
    client.discard_generation(generation, &[]).unwrap();
}

#[test]
fn client_that_has_only_read_a_discarded_generation_fails() {
    for is_earlier_discarded in [true, false] {
        let (mut cluster, halves) = fork_cluster();
        let readers = halves.map(|half| {
            run_half(&mut cluster, half, |cluster| {
                assert_eq!(increment_counter(cluster), 2);
                let readers =
                    [cluster.connect(&format!("reader {}", half[0])), connect_anonymously(cluster)];
                readers.iter().for_each(|it| assert_eq!(it.read(COUNTER).unwrap().unwrap().0, 2));
                readers
            })
        });
        cluster.start_all();
        let (generations, index) =
            (wait_for_conflict(&cluster), usize::from(!is_earlier_discarded));
        connect_anonymously(&cluster).discard_generation(generations[index], &[]).unwrap();
        assert_eq!(wait_for_merge(&cluster), halves[index]);
        halves[index].into_iter().for_each(|node| cluster.stop_node(node));
        assert!(readers[index][0].send(EMITTER, &NAME.to_owned()).is_err());
        for reader in &readers[index] {
            let error = reader.read(COUNTER).err().expect("the read fails");
            assert!(
                matches!(error, ClientError::Session(SessionError::HistoryDiverged { .. })),
                "{error}"
            );
        }
        readers[1 - index][0].send(EMITTER, &NAME.to_owned()).unwrap();
        for reader in &readers[1 - index] {
            wait_until("a reader of the kept generation continues", || reader.read(COUNTER).ok());
        }
    }
}

/// Both histories give the client's message 1 the same sender and payload.
#[test]
fn client_that_has_received_from_a_discarded_generation_fails() {
    const RECEIVER: &str = "receiver";
    let (mut cluster, [earlier, later]) = fork_cluster();
    let emit_output = |cluster: &TestCluster| {
        cluster.connect(NAME).send(EMITTER, &RECEIVER.to_owned()).unwrap();
    };
    run_half(&mut cluster, later, emit_output);
    let receiver = run_half(&mut cluster, earlier, |cluster| {
        let receiver = cluster.connect(RECEIVER);
        emit_output(cluster);
        receiver.receive().unwrap();
        receiver
    });
    cluster.start_all();
    let client = connect_anonymously(&cluster);
    let [generation, _] = wait_for_conflict(&cluster);
    client.discard_generation(generation, &[]).unwrap();
    let result = receiver.receive_timeout(TIMEOUT);
    assert!(
        matches!(result, Err(ClientError::Session(SessionError::HistoryDiverged { .. }))),
        "{result:?}"
    );
    assert_eq!(cluster.connect(RECEIVER).receive().unwrap().number, 1);
}
