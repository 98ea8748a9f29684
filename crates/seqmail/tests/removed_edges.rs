//! The pairs of removed edges are forgotten, and votes keep their steps and their checks.

use std::fs::File;
use std::ops::Range;
use std::time::Duration;

use seqmail::testing::{TestCluster, read_faults, wait_until};
use seqmail::{
    Actor, ActorFault, ActorId, Address, App, Client, Context, Limits, StepActor, Votes,
};
use seqmail_core::checkpoint::{CheckpointReader, Record};
use seqmail_core::format::encode_value;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const CELL: Address<Cell> = Address::new(0);

/// Each vote's value is the step that it is meant for.
#[derive(Serialize, Deserialize)]
enum Command {
    Explicit { key: u64, steps: Range<u64> },
    Counted { key: u64, steps: Range<u64> },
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
        let (Command::Explicit { key, steps } | Command::Counted { key, steps }) = command;
        let recipients = [Address::<Cell>::new(*key)];
        for step in steps.clone() {
            match command {
                Command::Explicit { .. } => context.send_vote_for_step(step, recipients, &step),
                Command::Counted { .. } => context.send_vote(recipients, &step),
            }
            .unwrap();
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Cell {
    /// The key of each step's only voter.
    voter_keys: Vec<u64>,
    step_count: usize,
}

impl Cell {
    fn update_voters(&self, context: &mut Context) {
        context.set_voters(
            self.voter_keys.get(self.step_count).map(|key| Address::<Sensor>::new(*key)),
        );
    }
}

impl Actor for Cell {
    const GROUP: u16 = 2;
    type Message = Vec<u64>;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, voter_keys: &Vec<u64>) {
        self.voter_keys.clone_from(voter_keys);
        self.update_voters(context);
    }
}

impl StepActor for Cell {
    type Vote = u64;
    const VOTER_GROUPS: &[u16] = &[Sensor::GROUP];

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, u64>) {
        assert_eq!(votes.next().unwrap().1, context.get_step());
        self.step_count += 1;
        self.update_voters(context);
    }
}

fn build_app() -> App {
    App::new("removed-edges", 1).register::<Sensor>().register_step_actor::<Cell>()
}

fn start_cluster() -> (TestCluster, Client) {
    let mut cluster = TestCluster::prepare(build_app(), Limits::default());
    cluster.timeouts.idle_pair = Duration::from_millis(100);
    cluster.start_all();
    Client::create_cluster(&cluster.file, Duration::from_secs(120)).unwrap();
    let client = cluster.connect("driver");
    (cluster, client)
}

fn send_command(client: &Client, sensor_key: u64, command: Command) {
    client.send(Address::<Sensor>::new(sensor_key), &command).unwrap();
}

fn wait_for_steps(client: &Client, key: u64, step_count: usize) {
    wait_until("the steps have run", || {
        assert_eq!(read_faults(client).next(), None);
        client.read(Address::<Cell>::new(key)).unwrap().filter(|it| it.step_count == step_count)
    });
}

fn wait_for_pair_count(client: &Client, sensor_key: u64, pair_count: usize) {
    wait_until("the sensor has forgotten its idle pairs", || {
        let report = client.inspect(Address::<Sensor>::new(sensor_key)).unwrap()?;
        (report.recipients.len() == pair_count).then_some(())
    });
}

#[track_caller]
fn check_suspended(client: &Client, expected: &str) {
    let fault = wait_until("an actor is suspended", || read_faults(client).next());
    let ActorFault::Suspended { error, .. } = fault else { panic!("{fault:?}") };
    assert!(error.contains(expected), "{error}");
}

/// Sensor `n` votes for step `n` up to 199, and the cell forgets most of them. It then waits for sensor 200.
fn start_rewired_cluster() -> (TestCluster, Client) {
    let (cluster, client) = start_cluster();
    client.send(CELL, &(0..=200).collect()).unwrap();
    for step in 0..200 {
        let command = Command::Explicit { key: 0, steps: step..step + 1 };
        drop(client.start_send(Address::<Sensor>::new(step), &command));
    }
    wait_for_steps(&client, 0, 200);
    wait_until("the cell's record is smaller than one byte for each former voter", || {
        let directory = TempDir::new().unwrap();
        let file = File::open(client.write_checkpoint(directory.path()).unwrap().get_path());
        let (mut records, _) = CheckpointReader::new(file.unwrap()).unwrap();
        records.find_map(|record| {
            let Record::Actor(mut actor) = record.unwrap() else { return None };
            actor.state = None;
            (actor.id == CELL.into() && encode_value(&Record::Actor(actor)).len() < 200)
                .then_some(())
        })
    });
    (cluster, client)
}

/// Restores a rewired cluster once the sensor has forgotten its pair.
fn restore_rewired_cluster(sensor_key: u64) -> (TestCluster, Client) {
    let (_cluster, client) = start_rewired_cluster();
    wait_for_pair_count(&client, sensor_key, 0);
    let directory = TempDir::new().unwrap();
    let checkpoint = client.write_checkpoint_and_stop(directory.path()).unwrap();
    let cluster = TestCluster::restore(build_app(), &checkpoint, 2);
    let client = cluster.connect("driver");
    (cluster, client)
}

/// The cell names the voter of `step` again, which then repeats its vote.
fn repeat_vote(step: u64) -> (TestCluster, Client) {
    let (cluster, client) = restore_rewired_cluster(step);
    // Step 200 runs only if the repeated vote is discarded.
    client.send(CELL, &vec![step; 201]).unwrap();
    send_command(&client, step, Command::Explicit { key: 0, steps: step..step + 1 });
    send_command(&client, step, Command::Explicit { key: 0, steps: 200..201 });
    (cluster, client)
}

#[test]
fn repeated_vote_is_reported_after_its_pair_is_forgotten_and_after_a_restore() {
    let (_cluster, client) = restore_rewired_cluster(199);
    send_command(&client, 199, Command::Explicit { key: 0, steps: 199..200 });
    check_suspended(&client, "has sent two votes for step 199");
}

#[test]
fn repeated_vote_of_a_voter_that_is_named_again_is_reported() {
    let (_cluster, client) = repeat_vote(199);
    wait_until("an actor is suspended", || {
        let step_count = client.read(CELL).unwrap()?.step_count;
        assert_eq!(step_count, 200, "the repeated vote was discarded");
        read_faults(&client).next()
    });
    check_suspended(&client, "has sent two votes for step 199");
}

/// The recipient cannot distinguish this vote from that of the next test.
#[test]
fn repeated_vote_of_a_forgotten_voter_is_discarded() {
    let (_cluster, client) = repeat_vote(5);
    wait_for_steps(&client, 0, 201);
    assert_eq!(client.audit().unwrap().mismatches, []);
}

#[test]
fn late_vote_of_an_ignored_voter_that_has_forgotten_a_pair_is_discarded() {
    let (_cluster, client) = start_rewired_cluster();
    client.send(Address::<Cell>::new(1), &vec![0, 200]).unwrap();
    send_command(&client, 0, Command::Explicit { key: 1, steps: 0..1 });
    send_command(&client, 200, Command::Explicit { key: 1, steps: 1..2 });
    wait_for_steps(&client, 1, 2);
    wait_for_pair_count(&client, 200, 0);
    send_command(&client, 200, Command::Explicit { key: 0, steps: 1..201 });
    wait_for_steps(&client, 0, 201);
}

#[test]
fn late_votes_of_a_forgotten_voter_are_discarded() {
    let (mut cluster, client) = start_rewired_cluster();
    cluster.stop_all();
    cluster.start_all();
    client.send(CELL, &vec![5; 201]).unwrap();
    send_command(&client, 5, Command::Explicit { key: 0, steps: 6..201 });
    wait_for_steps(&client, 0, 201);
    assert_eq!(client.audit().unwrap().mismatches, []);
}

#[test]
fn counted_votes_keep_their_steps_beside_forgotten_pairs() {
    let (mut cluster, client) = start_cluster();
    client.send(CELL, &vec![1, 0, 0, 0]).unwrap();
    for key in [1, 2] {
        client.send(Address::<Cell>::new(key), &vec![0; 6]).unwrap();
    }
    send_command(&client, 1, Command::Explicit { key: 0, steps: 0..1 });
    send_command(&client, 0, Command::Explicit { key: 1, steps: 0..3 });
    send_command(&client, 0, Command::Explicit { key: 0, steps: 1..3 });
    wait_for_steps(&client, 0, 3);
    wait_for_pair_count(&client, 0, 1);
    send_command(&client, 0, Command::Counted { key: 2, steps: 0..3 });
    wait_for_steps(&client, 2, 3);
    cluster.stop_all();
    cluster.start_all();
    for key in [1, 2] {
        send_command(&client, 0, Command::Counted { key, steps: 3..6 });
        wait_for_steps(&client, key, 6);
    }
    assert_eq!(client.audit().unwrap().mismatches, []);
    // Its sequence number is 4, which must not make it a vote for step 3.
    send_command(&client, 0, Command::Counted { key: 0, steps: 3..4 });
    check_suspended(&client, "has no step number");
}
