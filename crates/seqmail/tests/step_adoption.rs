//! An upgrade that adds step handlers does not shift counted votes.

use std::fs::File;
use std::time::Duration;

use seqmail::testing::{TestCluster, read_faults, wait_until};
use seqmail::{
    Actor, ActorFault, ActorId, Address, App, Checkpoint, Client, Context, Limits, StepActor, Votes,
};
use seqmail_core::checkpoint::{ActorRecord, CheckpointReader, CheckpointWriter, Record};
use seqmail_core::format::encode_value;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const SENSOR: Address<Sensor> = Address::new(0);
const NEIGHBOR: Address<Sensor> = Address::new(1);
const CELL: Address<Cell> = Address::new(0);
const READOUT: Address<Readout> = Address::new(0);

#[derive(Serialize, Deserialize)]
enum Command {
    Ping,
    PingNeighbor,
    VoteForCell,
    VoteForNeighbor,
    SetVoters,
    SetVoter(u64),
    PingReadout,
    VoteForReadout(u64),
    VoteForReadoutStep(u64),
    VoteForSensor,
    VoteInSteps,
    VoteForNewReadoutInSteps,
}

#[derive(Default, Serialize, Deserialize)]
struct Module<const GROUP: u16, const VOTER_GROUP: u16 = 1> {
    message_count: u64,
    step_count: u64,
    votes_in_steps: bool,
    votes_for_new_readout: bool,
    last_step: Option<u64>,
}

type Sensor = Module<1>;
type Cell = Module<2>;
type Readout = Module<3>;

impl<const GROUP: u16, const VOTER_GROUP: u16> Actor for Module<GROUP, VOTER_GROUP> {
    const GROUP: u16 = GROUP;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        self.message_count += 1;
        match command {
            Command::Ping => {}
            Command::PingNeighbor => context.send(NEIGHBOR, &Command::Ping).unwrap(),
            Command::VoteForCell => context.send_empty_vote([CELL]).unwrap(),
            Command::VoteForNeighbor => context.send_empty_vote([NEIGHBOR]).unwrap(),
            Command::VoteForSensor => context.send_empty_vote([SENSOR]).unwrap(),
            Command::VoteInSteps => self.votes_in_steps = true,
            Command::VoteForNewReadoutInSteps => self.votes_for_new_readout = true,
            Command::SetVoters => context.set_voters([SENSOR]),
            Command::SetVoter(key) => context.set_voters([Address::<Sensor>::new(*key)]),
            Command::PingReadout => context.send(READOUT, &Command::Ping).unwrap(),
            Command::VoteForReadoutStep(step) => {
                context.send_empty_vote_for_step(*step, [READOUT]).unwrap()
            }
            Command::VoteForReadout(key) => {
                context.send_empty_vote([Address::<Readout>::new(*key)]).unwrap()
            }
        }
    }
}

impl<const GROUP: u16, const VOTER_GROUP: u16> StepActor for Module<GROUP, VOTER_GROUP> {
    const VOTER_GROUPS: &[u16] = &[VOTER_GROUP];
    type Vote = ();

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, ()>) {
        self.step_count += 1;
        self.last_step = context.get_step();
        if self.votes_for_new_readout {
            context.send_empty_vote([Address::<Readout>::new(1)]).unwrap();
        }
        if self.votes_in_steps {
            context.send_empty_vote([CELL]).unwrap();
            context.send_empty_vote([READOUT]).unwrap();
        }
    }
}

fn build_app() -> App {
    App::new("step-adoption", 1).register_step_actor::<Cell>()
}

fn wait_for_steps<const GROUP: u16>(client: &Client, address: Address<Module<GROUP>>, count: u64) {
    wait_until("the steps have run", || {
        assert_eq!(read_faults(client).next(), None);
        client.read(address).unwrap().filter(|module| module.step_count == count)
    });
}

fn ping_neighbor(client: &Client) {
    client.send(SENSOR, &Command::PingNeighbor).unwrap();
    wait_until("the ping is handled", || {
        client.read(NEIGHBOR).unwrap().filter(|neighbor| neighbor.message_count == 1)
    });
}

/// The sensor votes once, gains a step handler, and votes for the cell and its neighbor.
fn check_upgrade(client: &Client) {
    client.send(CELL, &Command::SetVoters).unwrap();
    client.send(SENSOR, &Command::VoteForCell).unwrap();
    wait_for_steps(client, CELL, 1);
    let directory = TempDir::new().unwrap();
    let checkpoint = client.write_checkpoint_and_stop(directory.path()).unwrap();
    let cluster = TestCluster::restore(build_app().register_step_actor::<Sensor>(), &checkpoint, 2);
    let client = cluster.connect("driver");
    client.send(NEIGHBOR, &Command::SetVoters).unwrap();
    client.send(SENSOR, &Command::VoteForCell).unwrap();
    client.send(SENSOR, &Command::VoteForNeighbor).unwrap();
    wait_for_steps(&client, CELL, 2);
    wait_for_steps(&client, NEIGHBOR, 1);
}

#[test]
fn messages_of_a_reclaimed_pair_are_not_counted_as_votes() {
    let mut cluster = TestCluster::prepare(build_app().register::<Sensor>(), Limits::default());
    cluster.timeouts.idle_pair = Duration::from_millis(100);
    cluster.start_all();
    Client::create_cluster(&cluster.file, Duration::from_secs(120)).unwrap();
    let client = cluster.connect("driver");
    ping_neighbor(&client);
    wait_until("the sensor has forgotten its pair", || {
        client.inspect(SENSOR).unwrap().filter(|report| report.recipients.is_empty())
    });
    check_upgrade(&client);
}

#[test]
fn messages_to_the_own_type_are_not_counted_as_votes() {
    let cluster = TestCluster::start(build_app().register::<Sensor>());
    let client = cluster.connect("driver");
    ping_neighbor(&client);
    check_upgrade(&client);
}

/// Removes what format version 2 does not store.
fn remove_histories(checkpoint: Checkpoint) -> Checkpoint {
    edit_actors(checkpoint, |actor| (actor.vote_history, actor.edge_history) = (None, None))
}

fn edit_actors(checkpoint: Checkpoint, edit: impl Fn(&mut ActorRecord)) -> Checkpoint {
    let (reader, mut manifest) =
        CheckpointReader::new(File::open(checkpoint.get_path()).unwrap()).unwrap();
    manifest.description.voter_groups = Default::default();
    let path = checkpoint.get_path().with_file_name("version-2");
    let mut writer = CheckpointWriter::new(File::create(&path).unwrap(), &manifest).unwrap();
    for mut record in reader.map(Result::unwrap) {
        if let Record::Actor(actor) = &mut record {
            edit(actor);
        }
        writer.write_records(&encode_value(&record)).unwrap();
    }
    writer.finish().unwrap();
    Checkpoint::open(path).unwrap()
}

#[test]
fn messages_to_another_type_that_gains_steps_are_not_counted_as_votes() {
    let directory = TempDir::new().unwrap();
    let checkpoint = write_sensor_checkpoint(build_app().register::<Sensor>(), &directory);
    check_sensor_votes(&TestCluster::restore(build_upgraded_app(), &checkpoint, 2));
}

#[test]
fn messages_of_version_2_to_a_type_that_gains_steps_are_not_counted_as_votes() {
    let cluster = restore_version_2(build_app().register::<Sensor>());
    let cluster = change_voter_groups(&cluster, build_upgraded_app());
    check_sensor_votes(&cluster);
    assert_eq!(cluster.connect("reader").read(READOUT).unwrap().unwrap().last_step, Some(2));
}

#[test]
fn messages_of_version_2_before_a_first_step_are_not_counted_as_votes() {
    let cluster = restore_version_2(build_app().register_step_actor::<Sensor>());
    check_sensor_votes(&change_voter_groups(&cluster, build_upgraded_app()));
}

/// Changes the release and the voter groups in one step.
fn restore_version_2_with_new_steps() -> TestCluster {
    let directory = TempDir::new().unwrap();
    let checkpoint = write_sensor_checkpoint(build_app().register::<Sensor>(), &directory);
    TestCluster::restore(build_upgraded_app(), &remove_histories(checkpoint), 2)
}

/// Its record equals that of a paused step actor of version 1.
#[test]
fn recipient_that_gains_steps_as_it_leaves_version_2_has_an_unknown_step() {
    let cluster = restore_version_2_with_new_steps();
    let client = cluster.connect("driver");
    let fault = wait_until("a node reports a fault", || read_faults(&client).next());
    assert_eq!(fault, ActorFault::UnknownStep { actor: READOUT.into() });
}

#[test]
fn sender_that_gains_steps_as_it_leaves_version_2_suspends_a_recipient_of_its_shifted_vote() {
    let cluster = restore_version_2_with_new_steps();
    let (client, new_readout) = (cluster.connect("driver"), Address::<Readout>::new(1));
    client.send(new_readout, &Command::SetVoters).unwrap();
    client.send(SENSOR, &Command::VoteForNewReadoutInSteps).unwrap();
    client.send(SENSOR, &Command::SetVoter(1)).unwrap();
    client.send(NEIGHBOR, &Command::VoteForSensor).unwrap();
    let (actor, error) =
        wait_until("an actor is suspended", || client.list_suspended_actors().unwrap().pop());
    assert_eq!(actor, new_readout.into());
    assert!(error.contains("no vote for step 0"), "{error}");
}

/// Restores the sensor's checkpoint, as data of version 2, with the code that has written it.
fn restore_version_2(app: App) -> TestCluster {
    let directory = TempDir::new().unwrap();
    let checkpoint = remove_histories(write_sensor_checkpoint(app.clone(), &directory));
    restore_cluster(app.register::<Readout>(), &checkpoint)
}

fn restore_cluster(app: App, checkpoint: &Checkpoint) -> TestCluster {
    let cluster = prepare_cluster(app);
    Client::restore_cluster(&cluster.file, &cluster.app, checkpoint, Duration::from_secs(120))
        .unwrap();
    cluster
}

fn change_voter_groups(cluster: &TestCluster, app: App) -> TestCluster {
    let directory = TempDir::new().unwrap();
    let checkpoint = cluster.connect("writer").write_checkpoint_and_stop(directory.path()).unwrap();
    restore_cluster(app, &checkpoint)
}

#[test]
fn votes_of_version_2_count_although_their_voter_has_handled_messages_of_its_new_voter_group() {
    let cluster = prepare_cluster(build_app().register::<Sensor>());
    Client::create_cluster(&cluster.file, Duration::from_secs(120)).unwrap();
    let client = cluster.connect("driver");
    ping_neighbor(&client);
    client.send(CELL, &Command::SetVoter(1)).unwrap();
    client.send(NEIGHBOR, &Command::VoteForCell).unwrap();
    wait_for_steps(&client, CELL, 1);
    let directory = TempDir::new().unwrap();
    let checkpoint = remove_histories(client.write_checkpoint_and_stop(directory.path()).unwrap());
    let cluster = restore_cluster(build_app().register::<Sensor>(), &checkpoint);
    let cluster = change_voter_groups(&cluster, build_upgraded_app());
    let client = cluster.connect("driver");
    client.send(NEIGHBOR, &Command::VoteForCell).unwrap();
    wait_for_steps(&client, CELL, 2);
}

#[test]
fn votes_of_version_2_count_after_a_message_between_two_restores() {
    let cluster = restore_version_2(build_app().register::<Sensor>());
    ping_neighbor(&cluster.connect("driver"));
    check_sensor_votes(&change_voter_groups(&cluster, build_upgraded_app()));
}

#[test]
fn messages_after_a_reverted_upgrade_are_not_counted_as_votes() {
    let build_old_app = || build_app().register::<Sensor>().register::<Readout>();
    let cluster = prepare_cluster(build_old_app());
    Client::create_cluster(&cluster.file, Duration::from_secs(120)).unwrap();
    let ping_readout = |cluster: &TestCluster, message_count| {
        let client = cluster.connect("driver");
        client.send(SENSOR, &Command::PingReadout).unwrap();
        wait_until("the ping is handled", || {
            client.read(READOUT).unwrap().filter(|it| it.message_count == message_count)
        });
    };
    ping_readout(&cluster, 1);
    let app = build_app().register::<Sensor>().register_step_actor::<Readout>();
    let cluster = change_voter_groups(&cluster, app);
    let client = cluster.connect("driver");
    client.send(SENSOR, &Command::Ping).unwrap();
    wait_until("the sensor has run under the new code", || {
        client.read(SENSOR).unwrap().filter(|sensor| sensor.message_count == 2)
    });
    drop(client);
    let cluster = change_voter_groups(&cluster, build_old_app());
    ping_readout(&cluster, 2);
    let cluster = change_voter_groups(&cluster, build_upgraded_app());
    let client = cluster.connect("driver");
    client.send(READOUT, &Command::SetVoters).unwrap();
    client.send(SENSOR, &Command::VoteForReadout(0)).unwrap();
    wait_for_steps(&client, READOUT, 1);
}

/// Returns the readout's number of steps after its fourth vote, or the error that suspends it.
fn continue_readout_that_gained_steps_in_version_2() -> Result<u64, String> {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let build_new_app = || build_app().register::<Sensor>().register_step_actor::<Readout>();
    let checkpoint = write_sensor_checkpoint(build_app().register::<Sensor>(), &directories[0]);
    let cluster = prepare_cluster(build_new_app());
    Client::restore_cluster(&cluster.file, &cluster.app, &checkpoint, Duration::from_secs(120))
        .unwrap();
    let client = cluster.connect("driver");
    client.send(READOUT, &Command::SetVoters).unwrap();
    client.send(SENSOR, &Command::VoteForReadoutStep(0)).unwrap();
    wait_for_steps(&client, READOUT, 1);
    let checkpoint = client.write_checkpoint_and_stop(directories[1].path()).unwrap();
    let checkpoint = edit_actors(checkpoint, |actor| {
        (actor.vote_history, actor.edge_history, actor.step_progress) = (None, None, None);
    });
    let cluster = TestCluster::restore(build_new_app(), &checkpoint, 2);
    let client = cluster.connect("driver");
    for step in 1..4 {
        client.send(SENSOR, &Command::VoteForReadoutStep(step)).unwrap();
    }
    wait_until("a step has taken the last vote, or the readout is suspended", || {
        let error = client.list_suspended_actors().unwrap().pop().map(|(_, error)| Err(error));
        let readout = client.read(READOUT).unwrap();
        let readout = readout.filter(|it| it.last_step == Some(3) || it.step_count == 4);
        error.or(readout.map(|it| Ok(it.step_count)))
    })
}

/// Version 2 stores an actor that has gained steps like a step actor of version 1.
#[test]
fn vote_for_a_step_that_an_upgrade_has_counted_suspends_its_recipient() {
    let error = continue_readout_that_gained_steps_in_version_2().unwrap_err();
    assert!(error.contains("two votes for step"), "{error}");
}

fn build_upgraded_app() -> App {
    build_app().register_step_actor::<Sensor>().register_step_actor::<Readout>()
}

/// Starts nodes that keep their idle pairs for the whole test.
fn prepare_cluster(app: App) -> TestCluster {
    let mut cluster = TestCluster::prepare(app, Limits::default());
    cluster.timeouts.idle_pair = Duration::from_secs(3600);
    cluster.start_all();
    cluster
}

/// The sensor has sent the cell two votes, and the readout two ordinary messages.
fn write_sensor_checkpoint(app: App, directory: &TempDir) -> Checkpoint {
    let cluster = prepare_cluster(app.register::<Readout>());
    Client::create_cluster(&cluster.file, Duration::from_secs(120)).unwrap();
    let client = cluster.connect("driver");
    client.send(CELL, &Command::SetVoters).unwrap();
    for _ in 0..2 {
        client.send(SENSOR, &Command::VoteForCell).unwrap();
        client.send(SENSOR, &Command::PingReadout).unwrap();
    }
    wait_for_steps(&client, CELL, 2);
    wait_until("the pings are handled", || {
        client.read(READOUT).unwrap().filter(|readout| readout.message_count == 2)
    });
    client.write_checkpoint_and_stop(directory.path()).unwrap()
}

/// The sensor votes for the cell and the readout before its first step, and in two steps.
fn check_sensor_votes(cluster: &TestCluster) {
    let client = cluster.connect("driver");
    client.send(READOUT, &Command::SetVoters).unwrap();
    client.send(SENSOR, &Command::VoteForReadout(0)).unwrap();
    wait_for_steps(&client, READOUT, 1);
    for command in [Command::VoteForCell, Command::VoteInSteps, Command::SetVoter(1)] {
        client.send(SENSOR, &command).unwrap();
    }
    for _ in 0..2 {
        client.send(NEIGHBOR, &Command::VoteForSensor).unwrap();
    }
    wait_for_steps(&client, READOUT, 3);
    wait_for_steps(&client, CELL, 5);
}

#[test]
fn vote_keeps_its_step_on_a_node_without_the_type_of_its_recipient() {
    let build_new_app = || build_app().register::<Sensor>().register_step_actor::<Readout>();
    let mut cluster = TestCluster::prepare(build_app().register::<Sensor>(), Limits::default());
    cluster.timeouts.idle_pair = Duration::from_millis(100);
    // No shard may move between the versions of the code.
    (cluster.timeouts.failure, cluster.timeouts.overload) =
        (Duration::from_secs(60), Duration::MAX);
    (1..3).for_each(|index| cluster.start_node(index));
    cluster.app = build_new_app();
    cluster.start_node(0);
    Client::create_cluster(&cluster.file, Duration::from_secs(120)).unwrap();
    let client = cluster.connect("driver");
    let has_new_code = |group, key| cluster.find_primary(&client, ActorId { group, key }) == 0;
    let sensor_key = (2..1000).find(|key| has_new_code(Sensor::GROUP, *key)).unwrap();
    let readout_key = (0..1000).find(|key| !has_new_code(Readout::GROUP, *key)).unwrap();
    let (sensor, readout) =
        (Address::<Sensor>::new(sensor_key), Address::<Readout>::new(readout_key));
    client.send(sensor, &Command::PingNeighbor).unwrap();
    wait_until("the sensor has forgotten its pair", || {
        let report = client.inspect(sensor).unwrap();
        report.filter(|report| report.accepted_total == 1 && report.recipients.is_empty())
    });
    client.send(sensor, &Command::VoteForReadout(readout_key)).unwrap();
    wait_until("the vote is parked", || {
        client.inspect(readout).unwrap().filter(|report| report.parked_count == 1)
    });
    let directory = TempDir::new().unwrap();
    let checkpoint = client.write_checkpoint_and_stop(directory.path()).unwrap();
    let cluster = TestCluster::restore(build_new_app(), &checkpoint, 2);
    let client = cluster.connect("driver");
    client.send(readout, &Command::SetVoter(sensor_key)).unwrap();
    wait_for_steps(&client, readout, 1);
}

#[test]
fn code_without_the_type_of_a_recipient_keeps_its_counted_pair() {
    let mut cluster = TestCluster::start(build_app().register::<Sensor>());
    let client = cluster.connect("driver");
    client.send(CELL, &Command::SetVoters).unwrap();
    client.send(SENSOR, &Command::VoteForCell).unwrap();
    wait_for_steps(&client, CELL, 1);
    cluster.stop_all();
    cluster.app = App::new("step-adoption", 1).register::<Sensor>();
    cluster.timeouts.idle_pair = Duration::from_millis(100);
    cluster.start_all();
    // The second ping's pair is closed at least one sweep after the vote's pair is idle.
    for accepted_total in 2..4 {
        client.send(SENSOR, &Command::PingNeighbor).unwrap();
        let report = wait_until("the sensor has forgotten its neighbor", || {
            client.inspect(SENSOR).unwrap().filter(|report| {
                let mut groups = report.recipients.iter().map(|(recipient, _)| recipient.group);
                report.accepted_total == accepted_total && groups.all(|it| it == Cell::GROUP)
            })
        });
        assert_eq!(report.recipients, [(CELL.into(), 1)]);
    }
}

#[test]
fn messages_from_a_new_voter_group_are_not_counted_as_votes() {
    let cluster =
        TestCluster::start(build_app().register::<Sensor>().register_step_actor::<Module<3, 3>>());
    let client = cluster.connect("driver");
    client.send(SENSOR, &Command::PingReadout).unwrap();
    wait_until("the ping is handled", || client.read(Address::<Module<3, 3>>::new(0)).unwrap());
    let directory = TempDir::new().unwrap();
    let checkpoint = client.write_checkpoint_and_stop(directory.path()).unwrap();
    let app = build_app().register::<Sensor>().register_step_actor::<Readout>();
    let cluster = TestCluster::restore(app, &checkpoint, 2);
    let client = cluster.connect("driver");
    client.send(READOUT, &Command::SetVoters).unwrap();
    client.send(SENSOR, &Command::VoteForReadout(0)).unwrap();
    wait_for_steps(&client, READOUT, 1);
}
