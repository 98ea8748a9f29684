//! Reductions, broadcasts, typed votes and delayed votes, compared with a single-threaded reference.

use std::time::Duration;

use seqmail::testing::{TestCluster, read_faults, wait_until};
use seqmail::{
    Activity, Actor, ActorFault, ActorId, Address, App, Checkpoint, Client, Context, Limits,
    REDUCTION_BLOCK_LENGTH, Reduction, ReductionPlan, StepActor, Timer, Voter, Votes,
};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

/// Four blocks, so the sum has a root.
const KEYS: [u64; 8] = [0, 1, 255, 256, 300, 301, 9000, u64::MAX];
const SENSOR: Address<Sensor> = Address::new(0);
const VOTE_DELAY: usize = 3;
const SUM_DELAY: usize = 2;

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Command {
    Start,
    ChangeVoteDelay,
    ContributeOutsideStep,
    ReadResultOutsideStep,
}

/// Votes for itself.
#[derive(Serialize, Deserialize)]
struct Cell {
    /// The initial value, and the one after each step.
    values: Vec<f64>,
}

#[derive(Serialize, Deserialize)]
struct Sensor;

struct Sum;

struct Gain;

impl Reduction for Sum {
    const GROUP: u16 = 1;
    type Contributor = Cell;
    type Recipient = Cell;
    type Value = f64;

    fn combine(left: f64, right: f64) -> f64 {
        left + right
    }
}

impl Reduction for Gain {
    const GROUP: u16 = 4;
    type Contributor = Sensor;
    type Recipient = Cell;
    type Value = u32;
}

impl Actor for Cell {
    const GROUP: u16 = 2;
    type Message = Command;

    fn create(key: u64) -> Self {
        Self { values: vec![(key % 1000) as f64 / 7.0] }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        context.set_vote_delay::<Self>(VOTE_DELAY as u64);
        match command {
            Command::Start => context.set_paced_timer(0, Duration::ZERO),
            Command::ChangeVoteDelay => context.set_vote_delay::<Self>(1),
            Command::ContributeOutsideStep => context.contribute::<Sum>(None).unwrap(),
            Command::ReadResultOutsideStep => self.values.extend(context.get_result::<Sum>()),
        }
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        let key = context.get_key();
        let address = Address::<Self>::new(key);
        context.set_voters([
            address.into(),
            SENSOR.into(),
            Sum::get_voter(key),
            Gain::get_voter(key),
        ]);
        context.send_vote([address], &self.values[0]).unwrap();
    }
}

impl StepActor for Cell {
    type Vote = f64;

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, f64>) {
        let [(_, Some(vote))] = votes.collect::<Vec<_>>()[..] else { panic!("expected one vote") };
        let frames: Vec<_> = context.get_votes::<Sensor, Self>().collect();
        assert_eq!(frames, [(SENSOR, context.get_step().map(|step| step.to_string()))]);
        let gain = context.get_result::<Gain>().unwrap();
        let value = compute_value(vote, context.get_result::<Sum>(), gain);
        self.values.push(value);
        context.contribute::<Sum>(Some(&value).filter(|value| is_contributed(value))).unwrap();
        context.send_vote([Address::<Self>::new(context.get_key())], &value).unwrap();
    }
}

impl Actor for Sensor {
    const GROUP: u16 = 3;
    /// A step, or `None` for a vote in the wrong format.
    type Message = Option<u32>;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, step: &Option<u32>) {
        let cells = KEYS.map(Address::<Cell>::new);
        let Some(step) = step else { return context.send_vote(cells, &0.0).unwrap() };
        context.send_vote_as::<Self, _>(cells, &step.to_string()).unwrap();
        context.contribute::<Gain>(Some(step)).unwrap();
    }
}

impl Voter<Cell> for Sensor {
    type Vote = String;
}

/// The map is chaotic, so another rounding of a sum changes every later value.
fn compute_value(vote: f64, sum: Option<f64>, gain: u32) -> f64 {
    (3.7 * (vote + sum.unwrap_or(0.3)) + f64::from(gain) / 11.0).fract() / 3.0
}

fn is_contributed(value: &f64) -> bool {
    *value > 0.1
}

fn compute_reference(step_count: usize) -> [Vec<f64>; 8] {
    let mut cells = KEYS.map(|key| (key / REDUCTION_BLOCK_LENGTH, Cell::create(key).values));
    for step in 0..step_count {
        let sum = step.checked_sub(SUM_DELAY).and_then(|step| {
            let block_sums = cells.chunk_by(|left, right| left.0 == right.0).filter_map(|block| {
                let values = block.iter().map(|(_, values)| values[step + 1]);
                values.filter(is_contributed).reduce(Sum::combine)
            });
            block_sums.reduce(Sum::combine)
        });
        for (_, values) in &mut cells {
            let vote = values[(step + 1).saturating_sub(VOTE_DELAY)];
            values.push(compute_value(vote, sum, step as u32));
        }
    }
    cells.map(|(_, values)| values)
}

fn build_app() -> App {
    App::new("reductions", 1)
        .register_step_actor::<Cell>()
        .register::<Sensor>()
        .register_voter::<Sensor, Cell>()
        .register_reduction::<Sum>()
        .register_reduction::<Gain>()
}

fn start_sum(client: &Client, delay: usize) {
    client.start_reduction(&ReductionPlan::new::<Sum>(KEYS, KEYS, delay as u64).unwrap()).unwrap();
}

fn start_model(client: &Client) {
    KEYS.iter().for_each(|key| client.send(Address::<Cell>::new(*key), &Command::Start).unwrap());
    start_sum(client, SUM_DELAY);
    client.start_reduction(&ReductionPlan::new::<Gain>([0], KEYS, 0).unwrap()).unwrap();
}

#[track_caller]
fn check_values(client: &Client, step_count: usize) {
    for (key, expected) in KEYS.into_iter().zip(compute_reference(step_count)) {
        let cell = wait_until("the cell has run every step", || {
            let cell = client.read(Address::<Cell>::new(key)).unwrap();
            cell.filter(|cell| cell.values.len() >= expected.len())
        });
        assert_eq!(cell.values, expected);
    }
}

fn send_frames(client: &Client, steps: std::ops::Range<u32>) {
    steps.for_each(|step| client.send(SENSOR, &Some(step)).unwrap());
}

#[track_caller]
fn check_suspended(client: &Client, expected_error: &str) {
    wait_until(expected_error, || {
        read_faults(client).find(|fault| {
            matches!(fault, ActorFault::Suspended { error, .. } if error.contains(expected_error))
        })
    });
}

#[test]
fn results_match_the_reference_through_a_restart_and_a_move_to_another_cluster_size() {
    let mut cluster = TestCluster::start(build_app());
    let client = cluster.connect("driver");
    send_frames(&client, 0..10);
    start_model(&client);
    cluster.stop_all();
    cluster.start_all();
    send_frames(&client, 10..30);
    let directory = TempDir::new().unwrap();
    client.write_checkpoint_and_stop(directory.path()).unwrap();

    let checkpoint = Checkpoint::open(directory.path()).unwrap();
    let cluster = TestCluster::restore(build_app(), &checkpoint, 2);
    let client = cluster.connect("driver");
    start_sum(&client, SUM_DELAY);
    send_frames(&client, 30..40);
    check_values(&client, 40);
    // The votes and results for the steps after the last do not keep a run from finishing.
    wait_until("the reducers have run every step", || {
        client.measure_backlog(&cluster.app).unwrap().is_drained().then_some(())
    });
    let queued_count = client.audit().unwrap().queued_count as usize;
    assert_eq!(queued_count, KEYS.len() * (VOTE_DELAY + SUM_DELAY));
}

#[test]
fn sensor_whose_vote_is_refused_waits_for_room_also_after_a_restart() {
    let limits = Limits { actor_backlog_bytes: 100, ..Limits::default() };
    let mut cluster = TestCluster::start_with_limits(build_app(), limits);
    let (client, mut step_count) = (cluster.connect("driver"), 0);
    for _ in 0..2 {
        wait_until("the sensor waits for room", || {
            send_frames(&client, step_count..step_count + 1);
            step_count += 1;
            client.inspect(SENSOR).unwrap().filter(|it| it.activity == Activity::WaitingForRoom)
        });
        cluster.stop_all();
        cluster.start_all();
    }
    start_model(&client);
    check_values(&client, step_count as usize);
}

#[test]
fn each_misuse_suspends_an_actor_with_its_cause() {
    let cluster = TestCluster::start(build_app());
    let client = cluster.connect("driver");
    let cases = [
        (Command::ChangeVoteDelay, "the vote delay for group 2 cannot change to 1"),
        (Command::ContributeOutsideStep, "can contribute only in a step"),
        (Command::ReadResultOutsideStep, "no result of the reduction with group 1"),
    ];
    for (key, (command, expected_error)) in (0..).zip(cases) {
        client.send(Address::<Cell>::new(key), &command).unwrap();
        check_suspended(&client, expected_error);
    }
    client.send(SENSOR, &None).unwrap();
    check_suspended(&client, "call send_vote_as");
    [1, 2].into_iter().for_each(|delay| start_sum(&client, delay));
    check_suspended(&client, "has already been started");
}

#[test]
fn contribution_of_an_actor_that_is_not_a_member_suspends_the_reducer() {
    for is_late in [false, true] {
        let cluster = TestCluster::start(build_app());
        let client = cluster.connect("driver");
        // Only `SENSOR` contributes to `Gain`, and its block has another member.
        let plan = ReductionPlan::new::<Gain>([1], KEYS, 0).unwrap();
        if is_late {
            client.start_reduction(&plan).unwrap();
        }
        send_frames(&client, 0..1);
        client.start_reduction(&plan).unwrap();
        client.send(Address::<Sensor>::new(1), &Some(0)).unwrap();
        check_suspended(&client, "is not a contributor in start_reduction");
    }
}

struct Count;

impl Reduction for Count {
    const GROUP: u16 = 1;
    type Contributor = Counter;
    type Recipient = Counter;
    type Value = u16;

    fn combine(left: u16, right: u16) -> u16 {
        left + right
    }
}

#[derive(Serialize, Deserialize)]
struct Counter;

impl Actor for Counter {
    const GROUP: u16 = 2;
    type Message = ();

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, (): &()) {
        context.set_voters([Count::get_voter(context.get_key())]);
    }
}

impl StepActor for Counter {
    type Vote = ();

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, ()>) {
        context.contribute::<Count>(Some(&40_000)).unwrap();
    }
}

#[test]
fn sum_that_wraps_around_suspends_the_reducer() {
    let app = App::new("counts", 1).register_step_actor::<Counter>().register_reduction::<Count>();
    let cluster = TestCluster::start(app);
    let client = cluster.connect("driver");
    (0..2).for_each(|key| client.send(Address::<Counter>::new(key), &()).unwrap());
    client.start_reduction(&ReductionPlan::new::<Count>(0..2, 0..2, 1).unwrap()).unwrap();
    check_suspended(&client, "attempt to add with overflow");
}
