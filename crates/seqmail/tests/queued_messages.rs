//! Code with other voter groups does not change the kind of a queued message.

use std::fs::File;
use std::time::Duration;

use seqmail::testing::{TestCluster, read_faults, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Checkpoint, Client, Context, Limits, StepActor, Votes,
};
use seqmail_core::checkpoint::{CheckpointReader, CheckpointWriter, Record};
use seqmail_core::format::encode_value;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const SENSOR: Address<Sensor> = Address::new(0);
const READOUT: Address<Readout> = Address::new(0);
const CELL: Address<Cell> = Address::new(0);
const TIMEOUT: Duration = Duration::from_secs(120);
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
    let (reader, manifest) =
        CheckpointReader::new(File::open(checkpoint.get_path()).unwrap()).unwrap();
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
    let app = build_base_app().register::<Sensor>().register::<FailingReadout>();
    let cluster = TestCluster::start(app);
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
    assert!(error.contains("queued ordinary messages from actor 1/0 to actor 2/0"), "{error}");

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

/// A known issue: version 2 does not record the kind of a sender's messages.
#[test]
#[should_panic(expected = "the restore is not refused")]
fn restore_of_version_2_refuses_a_queued_message_that_is_a_valid_vote() {
    let directory = TempDir::new().unwrap();
    let checkpoint = write_checkpoint(&start_with_queued_message(VALID_VOTE), &directory);
    check_refusal(&remove_histories(checkpoint), VALID_VOTE);
}

/// Upgrades the journals to code that takes the queued `message` for a vote, and then back.
fn check_suspension(message: (u8, u8)) {
    let mut cluster = start_with_queued_message(message);
    restart_cluster(&mut cluster, build_new_app());
    let client = cluster.connect("driver");
    let has_step = || client.read(READOUT).unwrap().is_some_and(|it| it.step_count > 0);
    client.send(READOUT, &(0, 0)).unwrap();
    wait_until("the readout is suspended or has run a step", || {
        (read_faults(&client).next().is_some() || has_step()).then_some(())
    });
    assert!(!has_step(), "a step has taken the message");
    restart_cluster(&mut cluster, build_old_app());
    let readout = wait_until("the message is handled", || {
        client.read(READOUT).unwrap().filter(|readout| !readout.messages.is_empty())
    });
    assert_eq!(readout.messages, [message]);
}

#[test]
fn queued_message_in_journals_that_is_an_invalid_vote_is_kept() {
    check_suspension(INVALID_VOTE);
}

/// A known issue: a node that starts on journals does not see the senders in other shards.
#[test]
#[should_panic(expected = "a step has taken the message")]
fn queued_message_in_journals_that_is_a_valid_vote_is_kept() {
    check_suspension(VALID_VOTE);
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

/// A known issue: a sender's record keeps saying that it votes, also once it sends ordinary messages.
#[test]
#[should_panic(expected = "the restore is not refused")]
fn restore_refuses_to_make_a_queued_vote_a_message() {
    let directory = TempDir::new().unwrap();
    let result = write_checkpoint_with_queued_vote(&directory).validate(&build_old_app());
    result.expect_err("the restore is not refused");
}

/// A known issue with the same cause.
#[test]
#[should_panic(expected = "the restore is not refused")]
fn restore_refuses_to_make_a_queued_message_of_a_former_voter_a_vote() {
    let mut cluster = prepare_cluster(build_new_app());
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    run_first_step(&cluster);
    let app = build_base_app().register::<Sensor>().register::<FailingReadout>();
    restart_cluster(&mut cluster, app);
    let client = cluster.connect("sender");
    client.send(SENSOR, &Command::Send(VALID_VOTE)).unwrap();
    wait_until("the readout is suspended", || read_faults(&client).next());
    let directory = TempDir::new().unwrap();
    let result = write_checkpoint(&cluster, &directory).validate(&build_new_app());
    result.expect_err("the restore is not refused");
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
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let cluster = restore_cluster(build_new_app(), &write_old_checkpoint(&directories[0]));
    run_first_step(&cluster);
    let checkpoint = write_checkpoint(&cluster, &directories[1]);
    let cluster = restore_cluster(build_step_app(), &checkpoint);
    let client = cluster.connect("driver");
    client.send(SENSOR, &Command::Vote(101)).unwrap();
    wait_for_readout(&client, |readout| readout.step_count == 2);
}

/// A known issue: a restore uses the voter groups of its own program, not those of the nodes.
#[test]
#[should_panic(expected = "a step has taken the message")]
fn restore_by_the_earlier_program_does_not_make_a_queued_message_a_vote() {
    let directory = TempDir::new().unwrap();
    let checkpoint = write_checkpoint(&start_with_queued_message(VALID_VOTE), &directory);
    let cluster = prepare_cluster(build_new_app());
    if Client::restore_cluster(&cluster.file, &build_old_app(), &checkpoint, TIMEOUT).is_ok() {
        assert_eq!(run_first_step(&cluster).messages, [VALID_VOTE], "a step has taken the message");
    }
}
