//! Data that a release has stored must open, whole, in every later release.
//!
//! `examples/write_fixture.rs` writes the archives. Add one for each new version of a stored format,
//! and never replace one.

mod application;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process;

use application::*;
use rand_core::Rng;
use seqmail::testing::{TestCluster, wait_until};
use seqmail::{
    Actor, Address, App, Checkpoint, Client, ClusterFile, CodeUpgrade, Limits, Node, NodeOptions,
    Pacing, Random,
};
use tempfile::TempDir;

const VERSION_1: &str = "version-1.tar.gz";
const ARCHIVE_NAMES: &[&str] =
    &[VERSION_1, "version-2.tar.gz", "version-3.tar.gz", "version-4.tar.gz", "version-5.tar.gz"];

#[test]
fn data_directories_of_every_version_continue() {
    ARCHIVE_NAMES.iter().copied().for_each(check_data_directories);
}

#[test]
fn checkpoints_of_every_version_continue() {
    ARCHIVE_NAMES.iter().copied().for_each(check_checkpoint);
}

#[test]
fn restore_of_version_3_records_the_voter_groups_of_an_unregistered_type() {
    let directory = TempDir::new().unwrap();
    extract_archive("version-3.tar.gz", directory.path());
    let checkpoint = Checkpoint::open(directory.path().join("checkpoints")).unwrap();
    let app = App::new("fixture", 1).register::<Recorder>();
    let cluster = TestCluster::restore(app, &checkpoint, 2);
    let recorded = cluster.connect(SOURCE).get_status().unwrap().table.unwrap().voter_groups;
    let mismatch = recorded.check_agreement(&[(Cell::GROUP, &[][..])].into()).unwrap_err();
    assert_eq!(mismatch.expected, [Recorder::GROUP]);
}

fn check_data_directories(archive_name: &str) {
    let mut cluster = extract_cluster(archive_name);
    for index in 0..3 {
        // The generator is another executable.
        let options =
            NodeOptions { code_upgrade: CodeUpgrade::Supervised, ..cluster.build_options(index) };
        cluster.nodes[index] = Some(Node::start(&cluster.app, &cluster.file, options).unwrap());
    }
    check_run(&cluster);

    // The journals now have entries of both the fixture's version and this one.
    cluster.stop_all();
    cluster.start_all();
    let client = cluster.connect(SOURCE);
    add_last_note(&client, PARKED_RECIPIENT, 5, &[1, 2, 3, 4]);
    for index in 0..3 {
        let entries = fs::read_dir(cluster.get_data_directory(index)).unwrap();
        let journals = entries.filter(|entry| entry.as_ref().unwrap().path().is_dir());
        assert_eq!(journals.count(), 1, "node {index} has set its journal aside");
    }
}

fn check_checkpoint(archive_name: &str) {
    let directory = TempDir::new().unwrap();
    extract_archive(archive_name, directory.path());
    let checkpoint = Checkpoint::open(directory.path().join("checkpoints")).unwrap();
    assert_eq!(checkpoint.get_description().application_name, "fixture");
    let cluster = TestCluster::restore(build_app(), &checkpoint, 2);
    check_run(&cluster);
}

#[test]
fn journal_of_a_later_version_is_refused_unchanged_even_if_it_looks_damaged() {
    let cluster = extract_cluster(VERSION_1);
    let directory = cluster.get_data_directory(0);
    let mut segments = read_files(&directory);
    segments.remove(&directory.join("identity"));
    let (last_path, mut last_segment) = segments.pop_last().unwrap();
    last_segment[4..8].copy_from_slice(&99_u32.to_le_bytes());
    let checksum = crc_fast::crc32_iscsi(&last_segment[..72]);
    last_segment[72..76].copy_from_slice(&checksum.to_le_bytes());
    fs::write(last_path, last_segment).unwrap();
    fs::write(segments.keys().next().unwrap(), "not whole blocks").unwrap();

    let expected_files = read_files(&directory);
    let error = Node::start(&cluster.app, &cluster.file, cluster.build_options(0)).err().unwrap();
    assert!(error.to_string().contains("has format version 99"), "{error}");
    assert!(read_files(&directory) == expected_files, "the directory has changed");
}

/// Checks everything that the generator stored, and continues each part of it.
fn check_run(cluster: &TestCluster) {
    let client = cluster.connect(SOURCE);
    for (key, expected) in [
        (LARGE, 4),
        (FORWARDER, 9),
        (IDLE_RECIPIENT, 0),
        (PARKED_RECIPIENT, 4),
        (UNACKNOWLEDGED_RECIPIENT, 1),
        (TIMER_OWNER, 1),
        (EARLY_VOTER, 4),
        (LATE_VOTER, 1),
    ] {
        assert_eq!(client.get_accepted_count(Address::<Recorder>::new(key)), Ok(expected), "{key}");
    }
    check_large_state(&client);
    check_waiting_messages(&client);
    check_timers(&client);
    check_steps(&client);
    check_inbox(&client, &cluster.connect(SINK));
    assert_eq!(client.audit().unwrap().mismatches, []);
}

fn check_large_state(client: &Client) {
    let address = Address::<Recorder>::new(LARGE);
    let mut expected: Vec<_> = (0..WEIGHT_COUNT).map(|index| index % 7).collect();
    (expected[5], expected[4000], expected[6]) = (500, 400, 600);
    client.send(address, &Command::SetWeight { index: 6, weight: 600 }).unwrap();
    client.send(address, &Command::NoteRandomNumber).unwrap();
    let mut random = Random::new(SEED, address);
    let recorder = add_last_note(client, LARGE, 1, &[random.next_u64(), random.next_u64()]);
    assert_eq!(recorder.weights[..], expected);
}

fn check_waiting_messages(client: &Client) {
    add_last_note(client, PARKED_RECIPIENT, 4, &[1, 2, 3]);
    for (key, expected) in
        [(UNACKNOWLEDGED_RECIPIENT, &[1, 2, 3, 9][..]), (IDLE_RECIPIENT, &[1, 9])]
    {
        let forwarder = Address::<Recorder>::new(FORWARDER);
        client.send(forwarder, &Command::Forward { key, note: 9 }).unwrap();
        assert_eq!(wait_for_note(client, key, 9).notes, expected);
    }
}

fn check_timers(client: &Client) {
    let address = Address::<Recorder>::new(TIMER_OWNER);
    let timers = wait_until("the overdue timer has fired", || {
        Some(client.inspect(address).unwrap()?.timers).filter(|timers| timers.len() < 2)
    });
    let timers: Vec<_> = timers.iter().map(|timer| (timer.id, timer.due, timer.pacing)).collect();
    assert_eq!(timers, [(FUTURE_TIMER, FUTURE_TIME.as_micros() as u64, Pacing::AllRecipients)]);
    assert_eq!(add_last_note(client, TIMER_OWNER, 1, &[]).fired_timers, [OVERDUE_TIMER]);
}

fn check_steps(client: &Client) {
    let table = client.get_status().unwrap().table.unwrap();
    assert!(table.shard_map.graphs.contains_key(&Cell::GROUP));
    client.place_graph::<Cell>(list_edges()).unwrap();
    let late_votes = [102, 103, 104, 105].map(|vote| (LATE_VOTER, vote));
    for (key, vote) in late_votes.into_iter().chain([(EARLY_VOTER, 5)]) {
        client.send(Address::<Recorder>::new(key), &Command::Vote(Some(vote))).unwrap();
    }
    let early_votes = [Some(1), Some(2), None, Some(4), Some(5)];
    let expected: Vec<_> =
        (101..).zip(early_votes).map(|(late, early)| [early, Some(late)]).collect();
    for address in list_cells() {
        let cell = wait_until("the cell has five steps", || {
            client.read(address).unwrap().filter(|cell| cell.steps.len() >= 5)
        });
        assert_eq!(cell.steps, expected);
    }
}

fn check_inbox(client: &Client, sink: &Client) {
    client.send(Address::<Recorder>::new(FORWARDER), &Command::Emit(60)).unwrap();
    for number in 3..=6 {
        let received = sink.receive().unwrap();
        assert_eq!((received.number, received.decode::<u64>()), (number, Ok(10 * number)));
    }
}

/// The note follows every waiting message of its pair, so it exposes a lost or repeated one.
fn add_last_note(client: &Client, key: u64, note: u64, expected_earlier: &[u64]) -> Recorder {
    client.send(Address::<Recorder>::new(key), &Command::Note(note)).unwrap();
    let recorder = wait_for_note(client, key, note);
    assert_eq!(recorder.notes, [expected_earlier, &[note]].concat());
    recorder
}

fn wait_for_note(client: &Client, key: u64, note: u64) -> Recorder {
    wait_until(&format!("recorder {key} has note {note}"), || {
        let recorder = client.read(Address::<Recorder>::new(key)).unwrap();
        recorder.filter(|recorder| recorder.notes.contains(&note))
    })
}

/// Returns the stopped cluster, with new addresses and a new key: the archive has only its id.
fn extract_cluster(archive_name: &str) -> TestCluster {
    let mut cluster = TestCluster::prepare(build_app(), Limits::default());
    let directory = cluster.get_data_directory(0).parent().unwrap().to_owned();
    extract_archive(archive_name, &directory);
    let path = directory.join("cluster.toml");
    cluster.file.save_new(&path).unwrap();
    let generated: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let cluster_id = fs::read_to_string(directory.join("cluster-id")).unwrap();
    let mut text = format!("format_version = 1\ncluster_id = \"{cluster_id}\"\n");
    for key in ["addresses", "certificate", "private_key"] {
        text += &format!("{key} = {}\n", generated[key]);
    }
    fs::write(&path, text).unwrap();
    cluster.file = ClusterFile::load(&path).unwrap();
    cluster
}

fn extract_archive(name: &str, directory: &Path) {
    println!("checking {name}");
    let path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/compatibility/fixtures").join(name);
    let mut tar = process::Command::new("tar");
    tar.args(["--extract", "--gzip", "--touch", "--no-same-owner", "--file"]).arg(&path);
    assert!(tar.current_dir(directory).status().unwrap().success(), "cannot extract {path:?}");
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let read_path = |path: PathBuf| match path.is_dir() {
        true => read_files(&path),
        false => BTreeMap::from([(path.clone(), fs::read(path).unwrap())]),
    };
    paths.flat_map(read_path).collect()
}
