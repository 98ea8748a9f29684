//! Only a restore changes a type's voter groups, and it never changes the kind of a queued message.

use std::fs::File;
use std::time::Duration;

use seqmail::testing::{TestCluster, read_faults, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Checkpoint, Client, Context, Limits, Node, StepActor, Votes,
};
use seqmail_core::checkpoint::{CheckpointReader, CheckpointWriter, Record};
use seqmail_core::format::encode_value;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const SENSOR: Address<Sensor> = Address::new(0);
const READOUT: Address<Readout> = Address::new(0);
const CELL: Address<Cell> = Address::new(0);
const TIMEOUT: Duration = Duration::from_secs(120);
const REFUSAL: &str = "messages from actor 1/0 to actor 2/0 are queued";
const ADDED_GROUP: &str = "group 2 with the voter groups [], and this program has [1]";
/// Encoded as the bytes 0 and 0, which no vote has.
const INVALID_VOTE: (u8, u8) = (0, 0);
/// Encoded like a vote of format version 1 with the value 7.
const VALID_VOTE: (u8, u8) = (1, 7);

#[derive(Serialize, Deserialize)]
enum Command {
    Send((u8, u8)),
    Vote(u8),
    VoteForCell,
}

#[derive(Serialize, Deserialize)]
struct Sensor;

impl Actor for Sensor {
    const GROUP: u16 = 1;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        match command {
            Command::Send(message) => context.send(READOUT, message).unwrap(),
            Command::Vote(value) => context.send_vote([READOUT], value).unwrap(),
            Command::VoteForCell => context.send_empty_vote([CELL]).unwrap(),
        }
    }
}

impl StepActor for Sensor {
    const VOTER_GROUPS: &[u16] = &[Self::GROUP];
    type Vote = ();

    fn handle_step(&mut self, _: &mut Context, _: &mut Votes<'_, ()>) {}
}

/// With `IS_FAILING`, a message of the sensor suspends the actor, and so stays queued.
#[derive(Default, Serialize, Deserialize)]
struct Recipient<const GROUP: u16, const HAS_STEPS: bool, const IS_FAILING: bool> {
    messages: Vec<(u8, u8)>,
    step_count: u64,
}

type Readout = Recipient<2, true, false>;
type OldReadout = Recipient<2, false, false>;
type FailingReadout = Recipient<2, false, true>;
type Cell = Recipient<3, true, false>;

impl<const GROUP: u16, const HAS_STEPS: bool, const IS_FAILING: bool> Actor
    for Recipient<GROUP, HAS_STEPS, IS_FAILING>
{
    const GROUP: u16 = GROUP;
    type Message = (u8, u8);

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, sender: ActorId, message: &(u8, u8)) {
        if sender == SENSOR.into() {
            assert!(!IS_FAILING, "the injected failure");
            self.messages.push(*message);
        } else if HAS_STEPS {
            context.set_voters([SENSOR]);
        }
    }
}

impl<const GROUP: u16, const HAS_STEPS: bool, const IS_FAILING: bool> StepActor
    for Recipient<GROUP, HAS_STEPS, IS_FAILING>
{
    const VOTER_GROUPS: &[u16] = &[Sensor::GROUP];
    type Vote = u8;

    fn handle_step(&mut self, _: &mut Context, _: &mut Votes<'_, u8>) {
        self.step_count += 1;
    }
}

fn build_base_app() -> App {
    App::new("queued-messages", 1).register_step_actor::<Cell>()
}

fn build_old_app() -> App {
    build_base_app().register::<Sensor>().register::<OldReadout>()
}

fn build_failing_app() -> App {
    build_base_app().register::<Sensor>().register::<FailingReadout>()
}

fn build_new_app() -> App {
    build_base_app().register::<Sensor>().register_step_actor::<Readout>()
}

/// Starts nodes that keep their idle pairs for the whole test.
fn prepare_cluster(app: App) -> TestCluster {
    let mut cluster = TestCluster::prepare(app, Limits::default());
    cluster.timeouts.idle_pair = Duration::from_secs(3600);
    cluster.start_all();
    cluster
}

fn restore_cluster(app: App, checkpoint: &Checkpoint) -> TestCluster {
    let cluster = prepare_cluster(app);
    Client::restore_cluster(&cluster.file, &cluster.app, checkpoint, TIMEOUT).unwrap();
    cluster
}

fn restart_cluster(cluster: &mut TestCluster, app: App) {
    cluster.stop_all();
    cluster.app = app;
    cluster.start_all();
}

fn write_checkpoint(cluster: &TestCluster, directory: &TempDir) -> Checkpoint {
    cluster.connect("writer").write_checkpoint_and_stop(directory.path()).unwrap()
}

/// Removes what format version 2 does not store.
fn remove_histories(checkpoint: Checkpoint) -> Checkpoint {
    let (reader, mut manifest) =
        CheckpointReader::new(File::open(checkpoint.get_path()).unwrap()).unwrap();
    manifest.description.voter_groups = Default::default();
    let path = checkpoint.get_path().with_file_name("version-2");
    let mut writer = CheckpointWriter::new(File::create(&path).unwrap(), &manifest).unwrap();
    for mut record in reader.map(Result::unwrap) {
        if let Record::Actor(actor) = &mut record {
            (actor.vote_history, actor.edge_history) = (None, None);
        }
        writer.write_records(&encode_value(&record)).unwrap();
    }
    writer.finish().unwrap();
    Checkpoint::open(path).unwrap()
}

fn start_with_queued_message(message: (u8, u8)) -> TestCluster {
    let cluster = TestCluster::start(build_failing_app());
    let client = cluster.connect("driver");
    client.send(SENSOR, &Command::Send(message)).unwrap();
    wait_until("the readout is suspended", || read_faults(&client).next());
    cluster
}

fn wait_for_readout(client: &Client, is_done: impl Fn(&Readout) -> bool) -> Readout {
    wait_until("the readout has run", || {
        assert_eq!(read_faults(client).next(), None);
        client.read(READOUT).unwrap().filter(&is_done)
    })
}

/// Names the sensor as the readout's voter, and returns the readout after its first step.
fn run_first_step(cluster: &TestCluster) -> Readout {
    let client = cluster.connect("driver");
    client.send(READOUT, &(0, 0)).unwrap();
    client.send(SENSOR, &Command::Vote(100)).unwrap();
    wait_for_readout(&client, |readout| readout.step_count > 0)
}

/// The refusal leaves the nodes empty, and the checkpoint after its remedy restores.
fn check_refusal(checkpoint: &Checkpoint, message: (u8, u8)) {
    let cluster = prepare_cluster(build_new_app());
    let result = Client::restore_cluster(&cluster.file, &cluster.app, checkpoint, TIMEOUT);
    let error = result.expect_err("the restore is not refused").to_string();
    assert!(error.contains(REFUSAL), "{error}");

    let old_cluster = restore_cluster(build_old_app(), checkpoint);
    wait_for_readout(&old_cluster.connect("driver"), |readout| !readout.messages.is_empty());
    let directory = TempDir::new().unwrap();
    let drained = write_checkpoint(&old_cluster, &directory);
    Client::restore_cluster(&cluster.file, &cluster.app, &drained, TIMEOUT).unwrap();
    let readout = run_first_step(&cluster);
    assert_eq!((readout.messages, readout.step_count), (vec![message], 1));
}

#[test]
fn restore_refuses_to_make_a_queued_message_a_vote() {
    let directory = TempDir::new().unwrap();
    let checkpoint = write_checkpoint(&start_with_queued_message(VALID_VOTE), &directory);
    check_refusal(&checkpoint, VALID_VOTE);
}

#[test]
fn restore_of_version_2_refuses_a_queued_message_that_is_an_invalid_vote() {
    let directory = TempDir::new().unwrap();
    let checkpoint = write_checkpoint(&start_with_queued_message(INVALID_VOTE), &directory);
    check_refusal(&remove_histories(checkpoint), INVALID_VOTE);
}

/// Version 2 does not store the kind, so its first restore trusts the program. The second does not.
#[test]
fn second_restore_of_version_2_refuses_a_queued_message_that_is_a_valid_vote() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let checkpoint = write_checkpoint(&start_with_queued_message(VALID_VOTE), &directories[0]);
    let cluster = restore_cluster(build_failing_app(), &remove_histories(checkpoint));
    check_refusal(&write_checkpoint(&cluster, &directories[1]), VALID_VOTE);
}

/// The nodes must be stopped.
fn check_start_is_refused(cluster: &TestCluster, app: &App, expected: &str) {
    for index in 0..cluster.nodes.len() {
        let result = Node::start(app, &cluster.file, cluster.build_options(index));
        let error = result.err().expect("the node has started").to_string();
        assert!(error.contains(expected) && error.contains("restore"), "{error}");
    }
}

#[test]
fn node_refuses_journals_with_other_voter_groups_and_keeps_the_queued_message() {
    for message in [INVALID_VOTE, VALID_VOTE] {
        let mut cluster = start_with_queued_message(message);
        cluster.stop_all();
        check_start_is_refused(&cluster, &build_new_app(), ADDED_GROUP);
        cluster.app = build_old_app();
        cluster.start_all();
        let readout = wait_for_readout(&cluster.connect("driver"), |it| !it.messages.is_empty());
        assert_eq!(readout.messages, [message]);
    }
}

#[test]
fn node_refuses_journals_without_one_of_their_voter_groups() {
    let mut cluster = TestCluster::start(build_new_app());
    cluster.stop_all();
    let expected = "group 2 with the voter groups [1], and this program has []";
    check_start_is_refused(&cluster, &build_old_app(), expected);
}

#[test]
fn new_type_is_accepted_and_then_recorded() {
    let mut cluster = TestCluster::start(build_base_app().register::<Sensor>());
    restart_cluster(&mut cluster, build_old_app());
    restart_cluster(&mut cluster, build_base_app().register::<Sensor>());
    cluster.stop_all();
    check_start_is_refused(&cluster, &build_new_app(), ADDED_GROUP);
}

/// Only node 0 has ever had the readout's type.
fn check_record_survives_disk(mut cluster: TestCluster) {
    let client = cluster.connect("driver");
    let sensor = wait_until("a sensor is on node 0", || {
        let mut sensors = (0..1000).map(Address::<Sensor>::new);
        sensors.find(|sensor| cluster.find_primary(&client, (*sensor).into()) == 0)
    });
    client.send(sensor, &Command::Send(VALID_VOTE)).unwrap();
    wait_until("the sensor has run", || client.read(sensor).unwrap());
    cluster.stop_node(0);
    cluster.wipe_node(0);
    cluster.app = build_base_app().register::<Sensor>();
    cluster.start_node(0);
    let directory = TempDir::new().unwrap();
    write_checkpoint(&cluster, &directory);
    cluster.stop_all();
    for index in 1..3 {
        let result = Node::start(&build_new_app(), &cluster.file, cluster.build_options(index));
        let error = result.err().expect("the node has started").to_string();
        assert!(error.contains(ADDED_GROUP), "{error}");
    }
}

#[test]
fn voter_groups_of_an_added_type_survive_the_disk_of_its_only_node() {
    let mut cluster = TestCluster::start(build_base_app().register::<Sensor>());
    cluster.stop_all();
    (1..3).for_each(|index| cluster.start_node(index));
    cluster.app = build_failing_app();
    cluster.start_node(0);
    check_record_survives_disk(cluster);
}

#[test]
fn voter_groups_at_the_creation_survive_the_disk_of_their_only_node() {
    let mut cluster =
        TestCluster::prepare(build_base_app().register::<Sensor>(), Limits::default());
    (1..3).for_each(|index| cluster.start_node(index));
    cluster.app = build_failing_app();
    cluster.start_node(0);
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    check_record_survives_disk(cluster);
}

#[test]
fn voter_groups_of_a_removed_type_survive_a_restore() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let checkpoint = write_checkpoint(&start_with_queued_message(VALID_VOTE), &directories[0]);
    let mut cluster = restore_cluster(build_base_app().register::<Sensor>(), &checkpoint);
    let checkpoint = write_checkpoint(&cluster, &directories[1]);
    cluster.stop_all();
    check_start_is_refused(&cluster, &build_new_app(), ADDED_GROUP);
    check_refusal(&checkpoint, VALID_VOTE);
}

#[test]
fn cluster_is_not_created_from_nodes_with_different_voter_groups() {
    let mut cluster = TestCluster::prepare(build_old_app(), Limits::default());
    (0..2).for_each(|index| cluster.start_node(index));
    cluster.app = build_new_app();
    cluster.start_node(2);
    let error = Client::create_cluster(&cluster.file, TIMEOUT).unwrap_err().to_string();
    assert!(error.contains("group 2 with the voter groups"), "{error}");
}

fn write_checkpoint_with_queued_vote(directory: &TempDir) -> Checkpoint {
    let cluster = TestCluster::start(build_new_app());
    let client = cluster.connect("driver");
    client.send(SENSOR, &Command::Vote(100)).unwrap();
    wait_until("the vote is sent", || client.read(SENSOR).unwrap());
    write_checkpoint(&cluster, directory)
}

#[test]
fn restore_with_the_same_voter_groups_keeps_a_queued_vote() {
    let directory = TempDir::new().unwrap();
    let checkpoint = write_checkpoint_with_queued_vote(&directory);
    checkpoint.validate(&build_new_app()).unwrap();
    let cluster = restore_cluster(build_new_app(), &remove_histories(checkpoint));
    let client = cluster.connect("driver");
    client.send(READOUT, &(0, 0)).unwrap();
    wait_for_readout(&client, |readout| readout.step_count == 1);
}

#[test]
fn restore_refuses_to_make_a_queued_vote_a_message() {
    let directory = TempDir::new().unwrap();
    let result = write_checkpoint_with_queued_vote(&directory).validate(&build_old_app());
    let error = result.expect_err("the restore is not refused").to_string();
    assert!(error.contains(REFUSAL), "{error}");
}

/// The readout has run a step, and the sensor has left its voter groups again. After the remedy, the
/// readout and the pair's votes start at step 0.
#[test]
fn restore_refuses_to_make_a_queued_message_of_a_former_voter_a_vote() {
    let directories = [(); 3].map(|()| TempDir::new().unwrap());
    let cluster = prepare_cluster(build_new_app());
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    run_first_step(&cluster);
    let cluster =
        restore_cluster(build_failing_app(), &write_checkpoint(&cluster, &directories[0]));
    let client = cluster.connect("sender");
    client.send(SENSOR, &Command::Send(VALID_VOTE)).unwrap();
    wait_until("the readout is suspended", || read_faults(&client).next());
    let checkpoint = write_checkpoint(&cluster, &directories[1]);
    let error = checkpoint.validate(&build_new_app()).expect_err("the restore is not refused");
    assert!(error.to_string().contains(REFUSAL), "{error}");

    let cluster = restore_cluster(build_old_app(), &checkpoint);
    wait_for_readout(&cluster.connect("driver"), |readout| !readout.messages.is_empty());
    let cluster = restore_cluster(build_new_app(), &write_checkpoint(&cluster, &directories[2]));
    let client = cluster.connect("driver");
    client.send(READOUT, &(0, 0)).unwrap();
    client.send(SENSOR, &Command::Vote(101)).unwrap();
    let readout = wait_for_readout(&client, |readout| readout.step_count == 2);
    assert_eq!(readout.messages, [VALID_VOTE]);
    assert_eq!(client.inspect(READOUT).unwrap().unwrap().step.unwrap().next_step, 1);
}

/// The readout has handled a message of the sensor, in data of version 2.
fn write_old_checkpoint(directory: &TempDir) -> Checkpoint {
    let cluster = prepare_cluster(build_old_app());
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    let client = cluster.connect("driver");
    client.send(SENSOR, &Command::Send(VALID_VOTE)).unwrap();
    wait_for_readout(&client, |readout| !readout.messages.is_empty());
    remove_histories(write_checkpoint(&cluster, directory))
}

fn build_step_app() -> App {
    build_base_app().register_step_actor::<Sensor>().register_step_actor::<Readout>()
}

#[test]
fn messages_of_version_2_are_not_counted_as_votes_after_two_restores() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let cluster = restore_cluster(build_old_app(), &write_old_checkpoint(&directories[0]));
    let client = cluster.connect("driver");
    client.send(SENSOR, &Command::VoteForCell).unwrap();
    client.send(CELL, &(0, 0)).unwrap();
    wait_until("the cell has run a step", || {
        client.read(CELL).unwrap().filter(|cell| cell.step_count == 1)
    });
    let checkpoint = write_checkpoint(&cluster, &directories[1]);
    assert_eq!(run_first_step(&restore_cluster(build_step_app(), &checkpoint)).step_count, 1);
}

#[test]
fn messages_of_version_2_are_not_counted_as_votes_if_the_sender_gains_steps_later() {
    let directories = [(); 3].map(|()| TempDir::new().unwrap());
    let cluster = restore_cluster(build_old_app(), &write_old_checkpoint(&directories[0]));
    let cluster = restore_cluster(build_new_app(), &write_checkpoint(&cluster, &directories[2]));
    run_first_step(&cluster);
    let checkpoint = write_checkpoint(&cluster, &directories[1]);
    let cluster = restore_cluster(build_step_app(), &checkpoint);
    let client = cluster.connect("driver");
    client.send(SENSOR, &Command::Vote(101)).unwrap();
    wait_for_readout(&client, |readout| readout.step_count == 2);
}

#[test]
fn restore_by_a_program_with_other_voter_groups_than_the_nodes_is_refused() {
    let directory = TempDir::new().unwrap();
    let checkpoint = write_checkpoint(&start_with_queued_message(VALID_VOTE), &directory);
    let mut cluster = prepare_cluster(build_new_app());
    let result = Client::restore_cluster(&cluster.file, &build_old_app(), &checkpoint, TIMEOUT);
    let error = result.expect_err("the restore is not refused").to_string();
    assert!(error.contains("with the nodes' program"), "{error}");
    restart_cluster(&mut cluster, build_old_app());
    Client::restore_cluster(&cluster.file, &cluster.app, &checkpoint, TIMEOUT).unwrap();
    let readout = wait_for_readout(&cluster.connect("driver"), |it| !it.messages.is_empty());
    assert_eq!(readout.messages, [VALID_VOTE]);
}
