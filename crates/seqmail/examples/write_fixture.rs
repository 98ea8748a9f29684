//! Writes an archive for `tests/compatibility`: the data directories of a stopped cluster, its id
//! and a checkpoint. Its argument is the archive's path, which must not exist.

#[path = "../tests/compatibility/application.rs"]
mod application;

use std::fs::{self, File};
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{process, thread};

use application::*;
use seqmail::testing::{TIMEOUT, wait_until};
use seqmail::{ActorInspection, Address, Client, ClusterFile, Node, NodeOptions, ShardStatus};
use tempfile::TempDir;

/// Outside the range of `allocate_address`, because nodes that open the fixture dial them.
const ADDRESSES: [&str; 3] = ["127.63.0.1:9291", "127.63.0.1:9292", "127.63.0.1:9293"];

fn main() {
    let archive_path = std::env::args_os().nth(1).expect("usage: write_fixture ARCHIVE.tar.gz");
    assert!(!Path::new(&archive_path).exists(), "{archive_path:?} already exists");
    IS_BLOCKING.store(true, Ordering::SeqCst);
    let directory = TempDir::new().unwrap();
    let cluster = ClusterFile::generate(ADDRESSES.map(String::from).into()).unwrap();
    fs::write(directory.path().join("cluster-id"), format!("{:016x}", cluster.get_cluster_id()))
        .unwrap();

    // The journal is truncated, so it starts with checkpoints.
    let nodes = start_nodes(&cluster, directory.path(), |options| {
        options.limits.journal_target_bytes = 256 << 10;
        options.timeouts.park_delay = Duration::from_millis(100);
    });
    Client::create_cluster(&cluster, TIMEOUT).unwrap();
    let client = Client::connect(&cluster, &build_app(), SOURCE).unwrap();
    client.wait_until_redundant().unwrap();
    write_inbox(&client, &cluster);
    write_waiting_messages(&client);
    drop(nodes);

    // The restart adds epochs and Raft terms. From here on, waiting messages stay in outboxes.
    let nodes = start_nodes(&cluster, directory.path(), |options| {
        options.timeouts.park_delay = Duration::from_secs(3600);
    });
    client.wait_until_redundant().unwrap();
    write_idle_pair(&client);
    write_large_state(&client);
    write_unacknowledged_messages(&client);
    client.write_checkpoint(directory.path().join("checkpoints")).unwrap();
    client.wait_until_redundant().unwrap();
    assert!(sum_shards(&client, |shard| shard.parked_bytes) > 0, "no message is parked");
    assert!(sum_shards(&client, |shard| shard.outbox_bytes) > 0, "every outbox is empty");
    // An idle journal gets a sync marker.
    thread::sleep(Duration::from_millis(500));
    drop(nodes);

    let mut tar = process::Command::new("tar");
    tar.args(["--create", "--gzip", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"]);
    tar.arg(".").current_dir(directory.path()).stdout(File::create_new(archive_path).unwrap());
    assert!(tar.status().unwrap().success(), "tar failed");
}

/// The limits give several segments, entries that span them, and checkpoints of several parts.
fn start_nodes(
    cluster: &ClusterFile,
    directory: &Path,
    configure: fn(&mut NodeOptions),
) -> [Node; 3] {
    std::array::from_fn(|index| {
        let mut options = NodeOptions::new(directory.join(format!("node-{index}")));
        options.address = Some(ADDRESSES[index].to_owned());
        options.machine = Some(format!("machine-{index}"));
        options.limits.journal_segment_bytes = 32 << 10;
        options.limits.part_bytes = 8 << 10;
        options.timeouts.idle_pair = Duration::from_millis(200);
        configure(&mut options);
        Node::start(&build_app(), cluster, options).unwrap()
    })
}

fn write_idle_pair(client: &Client) {
    send_commands(client, FORWARDER, [Command::Forward { key: IDLE_RECIPIENT, note: 1 }]);
    wait_for_actor(client, IDLE_RECIPIENT, |actor| {
        actor.handled_total == 1 && actor.senders.is_empty()
    });
}

fn write_inbox(client: &Client, cluster: &ClusterFile) {
    send_commands(client, FORWARDER, [10, 20, 30, 40, 50].map(Command::Emit));
    let sink = Client::connect(cluster, &build_app(), SINK).unwrap();
    let numbers: Vec<_> = (0..5).map(|_| sink.receive().unwrap().number).collect();
    sink.acknowledge(numbers[1]).unwrap();
}

fn write_waiting_messages(client: &Client) {
    send_commands(client, PARKED_RECIPIENT, [Command::Note(1)]);
    wait_for_actor(client, PARKED_RECIPIENT, |actor| actor.handled_total == 1);
    send_commands(client, PARKED_RECIPIENT, [Command::Block, Command::Note(2), Command::Note(3)]);
    wait_for_actor(client, PARKED_RECIPIENT, |actor| actor.parked_count == 3);

    send_commands(client, TIMER_OWNER, [Command::SetTimers]);
    wait_for_actor(client, TIMER_OWNER, |actor| actor.timers.len() == 2);

    client.place_graph::<Cell>(list_edges()).unwrap();
    list_cells().into_iter().for_each(|cell| client.send(cell, &()).unwrap());
    send_commands(client, EARLY_VOTER, [Some(1), Some(2), None].map(Command::Vote));
    send_commands(client, LATE_VOTER, [Command::Vote(Some(101))]);
    wait_until("each cell has one step and two parked votes", || {
        let cells = list_cells().into_iter().map(|cell| client.inspect(cell).unwrap());
        let mut counts = cells.flatten().map(|cell| (cell.handled_total, cell.parked_count));
        counts.all(|counts| counts == (3, 2)).then_some(())
    });
}

/// Each command is its own commit, so that all but the first are patches.
fn write_large_state(client: &Client) {
    let patches =
        [(5, 500), (4000, 400)].map(|(index, weight)| Command::SetWeight { index, weight });
    let commands = [Command::CreateWeights, Command::NoteRandomNumber].into_iter().chain(patches);
    for (handled_total, command) in (1..).zip(commands) {
        send_commands(client, LARGE, [command]);
        wait_for_actor(client, LARGE, |actor| actor.handled_total == handled_total);
    }
}

fn write_unacknowledged_messages(client: &Client) {
    let key = UNACKNOWLEDGED_RECIPIENT;
    send_commands(client, key, [Command::Block]);
    wait_for_actor(client, key, |actor| actor.mailbox_count == 1);
    send_commands(client, FORWARDER, [1, 2, 3].map(|note| Command::Forward { key, note }));
    wait_for_actor(client, key, |actor| actor.mailbox_count == 4);
    send_commands(client, EARLY_VOTER, [Command::Vote(Some(4))]);
    wait_for_actor(client, EARLY_VOTER, |actor| actor.handled_total == 4);
}

fn send_commands(client: &Client, key: u64, commands: impl IntoIterator<Item = Command>) {
    for command in commands {
        client.send(Address::<Recorder>::new(key), &command).unwrap();
    }
}

#[track_caller]
fn wait_for_actor(client: &Client, key: u64, is_ready: impl Fn(&ActorInspection) -> bool) {
    wait_until(&format!("recorder {key} is ready"), || {
        client.inspect(Address::<Recorder>::new(key)).unwrap().filter(&is_ready)
    });
}

fn sum_shards(client: &Client, get_value: fn(ShardStatus) -> u64) -> u64 {
    let nodes = client.get_status().unwrap().nodes.into_iter().flat_map(|node| node.status);
    nodes.flat_map(|node| node.shards).map(get_value).sum()
}
