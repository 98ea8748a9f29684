//! Checkpoints, restores and audits on in-process nodes.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use seqmail::testing::{TIMEOUT, TestCluster, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Checkpoint, CheckpointError, Client, Context, LimitOwner, Limits,
    Placement, RunLimits, RunPhase, SendFailure, Timer, TrackedBuffer,
};
use seqmail_core::checkpoint::{CheckpointReader, CheckpointWriter, Entry, Extent, Record};
use seqmail_core::format::encode_value;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const RELAY_COUNT: u64 = 40;
const SINK: &str = "sink";

/// Passes each token to the next actor of a ring until its hops are used up, and then emits it.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Relay {
    handled_count: u64,
}

impl Actor for Relay {
    const GROUP: u16 = 1;
    const PLACEMENT: Placement = Placement::Graph;
    /// A token and its remaining hops.
    type Message = (u64, u64);

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, &(token, hops): &(u64, u64)) {
        self.handled_count += 1;
        let next = Address::<Self>::new((context.get_key() + 1) % RELAY_COUNT);
        match hops {
            0 => context.emit(SINK, &token).unwrap(),
            _ => context.send(next, &(token, hops - 1)).unwrap(),
        }
    }
}

/// Keeps its messages in order. Some of them have an effect that tests switch off.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Recorder {
    commands: Vec<Command>,
    weights: TrackedBuffer<u64>,
    timer_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Command {
    Note(u32),
    Panic,
    Block,
    Grow(u64),
    Tick,
}

static IS_PANIC_FIXED: AtomicBool = AtomicBool::new(false);
static BLOCKER: Mutex<()> = Mutex::new(());
static HAS_BLOCKED: AtomicBool = AtomicBool::new(false);

impl Actor for Recorder {
    const GROUP: u16 = 2;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        self.commands.push(*command);
        match *command {
            Command::Note(_) => {}
            Command::Panic => assert!(IS_PANIC_FIXED.load(Ordering::SeqCst)),
            Command::Block if !HAS_BLOCKED.swap(true, Ordering::SeqCst) => drop(BLOCKER.lock()),
            Command::Block => {}
            Command::Grow(length) => self.weights = (0..length).collect::<Vec<_>>().into(),
            Command::Tick => context.set_timer(0, Duration::ZERO),
        }
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        self.timer_count += 1;
        context.set_timer(0, Duration::from_millis(5));
    }
}

fn build_app() -> App {
    App::new("checkpoint test", 1).register::<Relay>().register::<Recorder>()
}

fn list_edges() -> impl Iterator<Item = (u64, u64)> {
    (0..RELAY_COUNT).map(|key| (key, (key + 1) % RELAY_COUNT))
}

fn start_empty_nodes(node_count: usize) -> TestCluster {
    let mut cluster = TestCluster::prepare_nodes(build_app(), Limits::default(), node_count);
    cluster.start_all();
    cluster
}

fn restore(checkpoint: &Checkpoint, node_count: usize) -> TestCluster {
    TestCluster::restore(build_app(), checkpoint, node_count)
}

fn get_phase(client: &Client) -> RunPhase {
    client.get_status().unwrap().table.unwrap().run.phase
}

fn wait_for_commands(client: &Client, key: u64, expected: &[Command]) -> Recorder {
    let recorder = wait_until("the recorder has its commands", || {
        let recorder = client.read(Address::<Recorder>::new(key)).unwrap()?;
        (recorder.commands.len() >= expected.len()).then_some(recorder)
    });
    assert_eq!(recorder.commands, expected);
    recorder
}

fn list_file_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let mut names: Vec<_> =
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

#[test]
fn tokens_in_flight_finish_once_on_fewer_and_on_more_nodes() {
    const HOP_COUNT: u64 = 400;
    let (cluster, directory) = (TestCluster::start(build_app()), TempDir::new().unwrap());
    let client = cluster.connect("source");
    client.place_graph::<Relay>(list_edges()).unwrap();
    let relays: Vec<_> = (0..RELAY_COUNT).map(Address::<Relay>::new).collect();
    let sends: Vec<_> = (0..)
        .zip(&relays)
        .map(|(token, relay)| client.start_send(*relay, &(token, HOP_COUNT)))
        .collect();
    sends.iter().for_each(|send| send.wait().unwrap());
    let checkpoint = client.write_checkpoint(directory.path()).unwrap();
    let report = checkpoint.audit().unwrap();
    assert_eq!((report.queued_count, &report.mismatches[..]), (RELAY_COUNT, &[][..]));

    for cluster in [cluster, restore(&checkpoint, 2), restore(&checkpoint, 5)] {
        let sink = cluster.connect(SINK);
        sink.place_graph::<Relay>(list_edges()).unwrap();
        let mut tokens: Vec<_> =
            relays.iter().map(|_| sink.receive().unwrap().decode::<u64>().unwrap()).collect();
        tokens.sort_unstable();
        assert_eq!(tokens, Vec::from_iter(0..RELAY_COUNT));
        for relay in sink.read_many(&relays).unwrap() {
            assert_eq!(relay, Some(Relay { handled_count: HOP_COUNT + 1 }));
        }
        let report = sink.audit().unwrap();
        assert_eq!(report.accepted_count, RELAY_COUNT * (HOP_COUNT + 3) - RELAY_COUNT);
        assert_eq!(report.mismatches, []);
    }
}

#[test]
fn client_keeps_its_counters_and_the_numbers_of_its_inbox() {
    let (cluster, directory) = (TestCluster::start(build_app()), TempDir::new().unwrap());
    let (sink, relay) = (cluster.connect(SINK), Address::<Relay>::new(3));
    sink.place_graph::<Relay>(list_edges()).unwrap();
    sink.send(relay, &(0, 0)).unwrap();
    (1..6).for_each(|token| sink.send(Address::<Relay>::new(10 + token), &(token, 0)).unwrap());
    let received: Vec<_> = (0..6).map(|_| sink.receive().unwrap()).collect();
    sink.acknowledge(2).unwrap();

    let restored = restore(&sink.write_checkpoint_and_stop(directory.path()).unwrap(), 4);
    let sink = restored.connect(SINK);
    assert_eq!(sink.get_accepted_count(relay), Ok(1));
    sink.send(relay, &(6, 0)).unwrap();
    assert_eq!((0..4).map(|_| sink.receive().unwrap()).collect::<Vec<_>>(), received[2..]);
    assert_eq!(sink.receive().unwrap().number, 7);
}

#[test]
fn suspended_and_blocked_actors_keep_their_messages_and_large_states_their_bytes() {
    let (cluster, directory) = (TestCluster::start(build_app()), TempDir::new().unwrap());
    let client = cluster.connect("source");
    let blocker = BLOCKER.lock().unwrap();
    let scripts = [Command::Panic, Command::Block, Command::Grow(600_000)]
        .map(|command| [Command::Note(1), command, Command::Note(2), Command::Note(3)]);
    for (key, script) in (0..).zip(&scripts) {
        script
            .iter()
            .for_each(|command| client.send(Address::<Recorder>::new(key), command).unwrap());
    }
    wait_for_commands(&client, 2, &scripts[2]);
    wait_until("the messages of the stalled actors are parked", || {
        let nodes = client.get_status().unwrap().nodes.into_iter();
        let shards: Vec<_> =
            nodes.flat_map(|node| node.status).flat_map(|node| node.shards).collect();
        let is_suspended = shards.iter().any(|shard| !shard.faults.is_empty());
        let is_parked = shards.iter().any(|shard| shard.parked_bytes > 0);
        (is_suspended && is_parked && HAS_BLOCKED.load(Ordering::SeqCst)).then_some(())
    });
    let checkpoint = client.write_checkpoint_and_stop(directory.path()).unwrap();
    drop(blocker);

    IS_PANIC_FIXED.store(true, Ordering::SeqCst);
    let restored = restore(&checkpoint, 2);
    let restored_client = restored.connect("source");
    for (key, script) in (0..).zip(&scripts) {
        wait_for_commands(&restored_client, key, script);
    }
    let weights = wait_for_commands(&restored_client, 2, &scripts[2]).weights;
    assert!(weights.iter().copied().eq(0..600_000));
    // The blocked turn ended after the cut, so the stopped cluster has discarded it.
    assert_eq!(client.audit().unwrap(), checkpoint.audit().unwrap());
    client.continue_run().unwrap();
    wait_for_commands(&client, 1, &scripts[1]);
}

#[test]
fn stopped_cluster_does_nothing_until_it_is_continued_even_after_a_restart() {
    let (mut cluster, directory) = (TestCluster::start(build_app()), TempDir::new().unwrap());
    let (client, ticker) = (cluster.connect("source"), Address::<Recorder>::new(0));
    let get_timer_count =
        |client: &Client| client.read(ticker).unwrap().map_or(0, |state| state.timer_count);
    client.send(ticker, &Command::Tick).unwrap();
    wait_until("the timer fires", || (get_timer_count(&client) > 0).then_some(()));
    let checkpoint = client.write_checkpoint_and_stop(directory.path()).unwrap();
    let final_count = get_timer_count(&client);

    client.set_timeout(Duration::from_millis(300));
    let Err(SendFailure::Unknown(pending, error)) = client.send(ticker, &Command::Note(1)) else {
        panic!("a stopped cluster resolved a send");
    };
    assert!(
        error.to_string().contains("the run was stopped after its final checkpoint"),
        "{error}"
    );
    client.set_timeout(TIMEOUT);
    cluster.stop_all();
    cluster.start_all();
    client.wait_until_redundant().unwrap();
    assert_eq!((get_phase(&client), get_timer_count(&client)), (RunPhase::Stopped, final_count));

    let restored = restore(&checkpoint, 3);
    let restored_client = restored.connect("source");
    wait_until("the timer continues", || {
        (get_timer_count(&restored_client) > final_count).then_some(())
    });
    assert_eq!(restored_client.get_accepted_count(ticker), Ok(1));

    client.continue_run().unwrap();
    pending.wait().unwrap();
    wait_until("the timer continues", || (get_timer_count(&client) > final_count).then_some(()));
}

#[test]
fn checkpoint_removes_only_the_old_partial_files_of_earlier_ones() {
    let (cluster, directory) = (TestCluster::start(build_app()), TempDir::new().unwrap());
    let files = [
        ("000001.seqmail", 3600),
        ("000002.partial", 3600),
        ("000003.partial", 0),
        ("000003.txt", 3600),
    ];
    for (name, age_seconds) in files {
        let file = fs::File::create(directory.path().join(format!("checkpoint-{name}"))).unwrap();
        file.set_modified(SystemTime::now() - Duration::from_secs(age_seconds)).unwrap();
    }
    cluster.connect("source").write_checkpoint(directory.path()).unwrap();
    let expected = ["000001.seqmail", "000003.partial", "000003.txt", "000004.seqmail"];
    assert_eq!(
        list_file_names(directory.path()),
        expected.map(|name| format!("checkpoint-{name}"))
    );
}

#[test]
fn checkpoints_are_numbered_and_a_partial_one_is_never_chosen() {
    let (cluster, parent) = (TestCluster::start(build_app()), TempDir::new().unwrap());
    let (client, directory) = (cluster.connect("source"), parent.path().join("new/run"));
    assert!(Checkpoint::find_newest(&directory).unwrap().is_none());
    let first = client.write_checkpoint(&directory).unwrap();
    let first_bytes = fs::read(first.get_path()).unwrap();
    fs::write(directory.join("checkpoint-000002.partial"), &first_bytes[..40]).unwrap();
    assert_eq!(Checkpoint::open(&directory).unwrap().get_path(), first.get_path());

    let second = client.write_checkpoint(&directory).unwrap();
    assert_eq!(Checkpoint::open(&directory).unwrap().get_path(), second.get_path());
    assert_eq!(fs::read(first.get_path()).unwrap(), first_bytes);
    let expected = ["000001.seqmail", "000002.partial", "000003.seqmail"];
    assert_eq!(list_file_names(&directory), expected.map(|name| format!("checkpoint-{name}")));
    let description = second.get_description();
    assert_eq!(
        (&*description.application_name, &*description.application_version),
        ("checkpoint test", "1")
    );

    let error = client.write_checkpoint_and_stop(first.get_path().join("below")).unwrap_err();
    assert!(error.to_string().starts_with("cannot create directory"), "{error}");
    assert_eq!(get_phase(&client), RunPhase::Running);
}

#[test]
fn live_checkpoint_takes_its_number_before_its_cut() {
    let (mut cluster, directory) = (TestCluster::start(build_app()), TempDir::new().unwrap());
    let client = cluster.connect("test");
    cluster.stop_all();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| client.write_checkpoint(directory.path()).unwrap());
        let path = directory.path().join("checkpoint-000001.partial");
        wait_until("the number is taken", || path.exists().then_some(()));
        cluster.start_all();
        assert_eq!(writer.join().unwrap().get_path(), path.with_extension("seqmail"));
    });
}

#[test]
fn newest_checkpoint_is_private_and_is_chosen_even_if_damaged() {
    let (cluster, directory) = (TestCluster::start(build_app()), TempDir::new().unwrap());
    let client = cluster.connect("source");
    let [_, newest] = [(); 2].map(|()| client.write_checkpoint(directory.path()).unwrap());
    assert_eq!(fs::metadata(newest.get_path()).unwrap().permissions().mode() & 0o777, 0o600);

    fs::write(newest.get_path(), b"").unwrap();
    let error = Checkpoint::open(directory.path()).unwrap_err().to_string();
    assert!(error.contains("checkpoint-000002.seqmail"), "{error}");
}

#[test]
fn unusable_checkpoint_changes_no_node() {
    let (cluster, directory) = (TestCluster::start(build_app()), TempDir::new().unwrap());
    let client = cluster.connect("source");
    client.send(Address::<Recorder>::new(0), &Command::Note(1)).unwrap();
    let checkpoint = client.write_checkpoint(directory.path()).unwrap();
    let target = start_empty_nodes(2);
    let get_error = |app: &App, checkpoint: &Checkpoint| {
        Client::restore_cluster(&target.file, app, checkpoint, TIMEOUT).unwrap_err().to_string()
    };

    let error = get_error(&App::new("checkpoint", "test 1"), &checkpoint);
    assert!(error.ends_with(r#"application "checkpoint test", not "checkpoint""#), "{error}");
    let (bytes, copy_path) =
        (fs::read(checkpoint.get_path()).unwrap(), directory.path().join("copy"));
    fs::write(&copy_path, &bytes[..bytes.len() - 1]).unwrap();
    let error = get_error(&target.app, &Checkpoint::open(&copy_path).unwrap());
    assert!(error.contains("it is truncated"), "{error}");
    let status = Client::connect_anonymous(&target.file).unwrap().get_status().unwrap();
    assert_eq!(status.table, None);

    Client::restore_cluster(&target.file, &target.app, &checkpoint, TIMEOUT).unwrap();
    for file in [&target.file, &cluster.file] {
        let result = Client::restore_cluster(file, &target.app, &checkpoint, TIMEOUT);
        assert!(matches!(result, Err(CheckpointError::ClusterExists(_))), "{result:?}");
    }
}

#[test]
fn actors_of_a_removed_type_are_restored_and_kept() {
    let (cluster, directory) = (TestCluster::start(build_app()), TempDir::new().unwrap());
    let (client, commands) = (cluster.connect("source"), [Command::Note(1), Command::Tick]);
    client.place_graph::<Relay>(list_edges()).unwrap();
    for (key, command) in (0..).zip(commands) {
        client.send(Address::<Recorder>::new(key), &command).unwrap();
        wait_for_commands(&client, key, &[command]);
    }
    let checkpoint = client.write_checkpoint_and_stop(directory.path()).unwrap();

    let cluster = TestCluster::restore(App::new("checkpoint test", 2), &checkpoint, 2);
    let client = cluster.connect("source");
    wait_until("the actor with a timer is suspended", || {
        let nodes = client.get_status().unwrap().nodes.into_iter().flat_map(|node| node.status);
        nodes.flat_map(|node| node.shards).flat_map(|shard| shard.faults).next()
    });
    let cluster = restore(&client.write_checkpoint_and_stop(directory.path()).unwrap(), 2);
    let client = cluster.connect("source");
    for (key, command) in (0..).zip(commands) {
        wait_for_commands(&client, key, &[command]);
    }
}

#[test]
fn every_checkpoint_is_consistent_while_nodes_crash() {
    let (mut cluster, directory) = (TestCluster::start(build_app()), TempDir::new().unwrap());
    let client = cluster.connect("source");
    client.place_graph::<Relay>(list_edges()).unwrap();
    for key in 0..8 {
        client.send(Address::<Recorder>::new(key), &Command::Grow(500_000)).unwrap();
        wait_for_commands(&client, key, &[Command::Grow(500_000)]);
        client.send(Address::<Relay>::new(key), &(key, u64::MAX)).unwrap();
    }
    cluster.run_with_crashes(1, || {
        for _ in 0..30 {
            let checkpoint = client.write_checkpoint(directory.path()).unwrap();
            let report = checkpoint.audit().unwrap();
            assert_eq!((report.queued_count, report.mismatches), (8, vec![]));
            fs::remove_file(checkpoint.get_path()).unwrap();
        }
    });
    assert!(list_file_names(directory.path()).is_empty(), "a partial file was left");
}

/// Returns a checkpoint with valid checksums that lacks one accepted message.
fn write_unbalanced_checkpoint(directory: &Path) -> Checkpoint {
    let cluster = TestCluster::start(build_app());
    let client = cluster.connect("source");
    client.start_send_to(ActorId::for_client(SINK), &1_u64).wait().unwrap();
    let original = client.write_checkpoint(directory).unwrap();
    let (reader, manifest) =
        CheckpointReader::new(fs::File::open(original.get_path()).unwrap()).unwrap();
    let path = directory.join("unbalanced");
    let mut writer = CheckpointWriter::new(fs::File::create(&path).unwrap(), &manifest).unwrap();
    for record in reader.map(Result::unwrap).filter(|record| matches!(record, Record::Actor(_))) {
        writer.write_records(&encode_value(&record)).unwrap();
    }
    writer.finish().unwrap();
    let checkpoint = Checkpoint::open(path).unwrap();
    assert!(!checkpoint.audit().unwrap().is_balanced());
    checkpoint
}

#[test]
fn restore_reports_a_message_that_the_checkpoint_lacks() {
    let directory = TempDir::new().unwrap();
    let (checkpoint, target) =
        (write_unbalanced_checkpoint(directory.path()), start_empty_nodes(3));
    let result = Client::restore_cluster(&target.file, &target.app, &checkpoint, TIMEOUT);
    assert!(matches!(result, Err(CheckpointError::Unbalanced { .. })), "{result:?}");
    let client = Client::connect_anonymous(&target.file).unwrap();
    client.set_timeout(TIMEOUT);
    assert_eq!(client.audit().unwrap(), checkpoint.audit().unwrap());
    assert_eq!(get_phase(&client), RunPhase::Stopped);
    client.continue_run().unwrap();
    assert!(!target.connect("auditor").audit().unwrap().is_balanced());
}

#[test]
fn run_limits_outlast_a_stop_and_a_continuation() {
    let (cluster, directory) = (TestCluster::start(build_app()), TempDir::new().unwrap());
    let client = cluster.connect("operator");
    let get_limits = || client.get_status().unwrap().table.unwrap().limits.combine_limits();
    let expected = RunLimits { step_limits: Some([(1, 7)].into()), ..RunLimits::FROZEN };
    client.set_run_limits(LimitOwner::Launch, &expected).unwrap();
    client.continue_run().unwrap();
    assert_eq!(get_limits(), expected);
    for _ in 0..2 {
        client.write_checkpoint_and_stop(directory.path()).unwrap();
    }
    client.continue_run().unwrap();
    assert_eq!((get_phase(&client), get_limits()), (RunPhase::Running, expected));
    client.write_checkpoint_and_stop(directory.path()).unwrap();
    client.set_run_limits(LimitOwner::Launch, &RunLimits::NONE).unwrap();
    assert_eq!((get_phase(&client), get_limits()), (RunPhase::Stopped, RunLimits::NONE));
}

const LARGE_ACTOR_COUNT: u64 = 60;
const GROW: Command = Command::Grow(20_000);

fn start_large_actors() -> (TestCluster, Client) {
    let cluster = TestCluster::start(build_app());
    let client = cluster.connect("source");
    for key in 0..LARGE_ACTOR_COUNT {
        client.send(Address::<Recorder>::new(key), &GROW).unwrap();
    }
    check_large_actors(&client);
    (cluster, client)
}

fn check_large_actors(client: &Client) {
    for key in 0..LARGE_ACTOR_COUNT {
        assert!(wait_for_commands(client, key, &[GROW]).weights.iter().copied().eq(0..20_000));
    }
    assert!(client.audit().unwrap().is_balanced());
}

fn list_extents(checkpoint: &Checkpoint) -> Vec<Extent> {
    let file = fs::File::open(checkpoint.get_path()).unwrap();
    let (mut reader, _) = CheckpointReader::new(file).unwrap();
    let entries = std::iter::from_fn(|| reader.skip_to_entry().unwrap());
    entries
        .filter_map(|entry| if let Entry::Extent(it) = entry { Some(it) } else { None })
        .collect()
}

#[test]
fn nodes_write_and_restore_their_own_parts_while_they_crash() {
    let ((mut cluster, client), directory) = (start_large_actors(), TempDir::new().unwrap());
    let write_checkpoints = || [(); 4].map(|()| client.write_checkpoint(directory.path()).unwrap());
    let checkpoints = cluster.run_with_crashes(1, write_checkpoints);
    checkpoints.iter().for_each(|checkpoint| checkpoint.validate(&build_app()).unwrap());
    let checkpoint = client.write_checkpoint_and_stop(directory.path()).unwrap();
    assert_eq!(list_file_names(directory.path()).len(), 5);
    let state_bytes = list_extents(&checkpoint).into_iter().map(|extent| extent.size.state_bytes);
    assert!(u64::from(state_bytes.sum::<u32>()) >= LARGE_ACTOR_COUNT * 160_000);
    drop(cluster);
    check_large_actors(&restore(&checkpoint, 2).connect("reader"));

    let mut cluster = start_empty_nodes(4);
    let file = cluster.file.clone();
    std::thread::scope(|scope| {
        let restore =
            scope.spawn(|| Client::restore_cluster(&file, &build_app(), &checkpoint, TIMEOUT));
        let client = Client::connect_anonymous(&file).unwrap();
        wait_until("every node has a table", || {
            let status = client.get_status().ok()?;
            let has_table = |node: &seqmail::NodeReport| {
                node.status.as_ref().is_some_and(|status| status.table_version > 1)
            };
            status.nodes.iter().all(has_table).then_some(())
        });
        cluster.stop_node(1);
        cluster.start_node(1);
        restore.join().unwrap().unwrap();
    });
    check_large_actors(&cluster.connect("reader"));
}

#[test]
fn damaged_state_in_any_extent_is_found_before_the_cluster_is_created() {
    let ((cluster, client), directory) = (start_large_actors(), TempDir::new().unwrap());
    let checkpoint = client.write_checkpoint_and_stop(directory.path()).unwrap();
    drop(cluster);
    let (cluster, content) = (start_empty_nodes(3), fs::read(checkpoint.get_path()).unwrap());
    let restore = || Client::restore_cluster(&cluster.file, &cluster.app, &checkpoint, TIMEOUT);
    let extents = list_extents(&checkpoint);
    assert!(extents.len() > 16);
    for extent in extents {
        let mut damaged = content.clone();
        damaged[(extent.offset + 100_000) as usize] ^= 1;
        fs::write(checkpoint.get_path(), damaged).unwrap();
        assert!(matches!(restore(), Err(CheckpointError::File { .. })));
        assert!(checkpoint.validate(&cluster.app).is_err() && checkpoint.audit().is_err());
    }
    fs::write(checkpoint.get_path(), content).unwrap();
    restore().unwrap();
    check_large_actors(&cluster.connect("reader"));
}
