//! A Rust model that starts from a topology, in a `Simulation` and on a cluster.

use std::path::PathBuf;
use std::time::Duration;

use seqmail::testing::TestCluster;
use seqmail::{
    Actor, ActorId, Address, App, Client, Context, Number, RecordedRow, Recorder, Start, StartPlan,
    StepActor, Topology, Votes,
};
use seqmail_cli::{Config, Program, Simulation};
use serde::{Deserialize, Serialize};

const KEY_COUNT: u64 = 20;
const FAILING_STEP: u64 = 50;

#[derive(Serialize, Deserialize)]
struct Cell {
    value: u64,
    recipients: Vec<Address<Cell>>,
}

impl Actor for Cell {
    const GROUP: u16 = 1;
    type Message = Start;

    fn create(key: u64) -> Self {
        Self { value: key, recipients: Vec::new() }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, start: &Start) {
        self.recipients = start.iter_recipients().collect();
        context.start_steps::<Self>(start, Some(&self.value)).unwrap();
    }
}

impl StepActor for Cell {
    type Vote = u64;

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, u64>) {
        assert!((context.get_key(), context.get_step()) != (3, Some(FAILING_STEP)), "planned");
        for (_, vote) in votes {
            self.value = self.value.wrapping_mul(31).wrapping_add(vote.unwrap());
        }
        context.send_vote(self.recipients.iter().copied(), &self.value).unwrap();
    }
}

fn build_app() -> App {
    App::new("cells", 1).register_step_actor::<Cell>().register_recorder(
        Recorder::new("values").set_interval(10).set_keys([2, 4]),
        |cell: &Cell, row| row.add_scalar("value", cell.value),
    )
}

fn build_topology() -> Topology {
    let edges = (0..KEY_COUNT).flat_map(|key| [1, 7].map(|gap| (key, (key + gap) % KEY_COUNT)));
    Topology::from_edges(edges).unwrap()
}

fn start_simulation() -> Simulation {
    let program = Program::new(build_app()).on_start(|run| {
        let topology = build_topology();
        let plan = StartPlan::new::<Cell>(&topology).set_step_period(Duration::from_secs(5));
        run.start_model::<Cell, _>(&plan, |_, start| start)
    });
    Simulation::start(program, Config::default(), None, PathBuf::new()).unwrap()
}

fn read_values(client: &Client) -> Vec<u64> {
    let addresses: Vec<Address<Cell>> = (0..KEY_COUNT).map(Address::new).collect();
    client.read_many(&addresses).unwrap().into_iter().map(|cell| cell.unwrap().value).collect()
}

#[test]
fn simulation_has_the_values_of_a_cluster() {
    let cluster = TestCluster::start(build_app());
    let client = cluster.connect("test");
    client.control_steps(&cluster.app).set_step_limit(40).unwrap();
    let topology = build_topology();
    client.start_model::<Cell, _>(&StartPlan::new::<Cell>(&topology), |_, start| start).unwrap();
    client.control_steps(&cluster.app).run_to_step(40).unwrap();

    let simulation = start_simulation();
    assert_eq!(read_values(&simulation), Vec::from_iter(0..KEY_COUNT));
    simulation.run_to_step(39).unwrap();
    assert_ne!(read_values(&simulation), read_values(&client));
    simulation.control_steps().unwrap().advance_steps(1).unwrap();
    assert_eq!(read_values(&simulation), read_values(&client));
}

#[test]
fn panic_fails_the_call_and_leaves_the_states_readable() {
    let simulation = start_simulation();
    let error = simulation.run_to_step(100).unwrap_err().to_string();
    assert_eq!(error, "actor Cell/3: the handler panicked: planned");
    assert_eq!(read_values(&simulation).len() as u64, KEY_COUNT);
}

#[derive(Serialize, Deserialize)]
struct Parameters {
    gain: u64,
}

#[derive(Serialize, Deserialize)]
struct Gain(u64);

impl Actor for Gain {
    const GROUP: u16 = 3;
    type Message = u64;

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, gain: &u64) {
        self.0 += gain;
    }
}

#[test]
fn message_from_the_configuration_is_sent_only_in_a_pause() {
    let address = Address::<Gain>::new(0);
    let program = Program::new(build_app().register::<Gain>()).on_start(move |run| {
        let send_gain = || {
            run.send_with_config(address, |config| {
                Ok(config.parse_parameters::<Parameters>()?.gain)
            })
        };
        assert!(send_gain().unwrap_err().to_string().contains("needs a pause"));
        run.pause_steps()?;
        send_gain()
    });
    let config = Config::parse("[application]\ngain = 5").unwrap();
    let program = program.finish_when(|_| Ok(true));
    let simulation = Simulation::start(program, config, None, PathBuf::new()).unwrap();
    simulation.finish().unwrap();
    assert_eq!(simulation.read(address).unwrap().unwrap().0, 5);
}

/// Counts its steps, and votes for itself.
#[derive(Serialize, Deserialize)]
struct BatchedCounter(u32);

impl Actor for BatchedCounter {
    const GROUP: u16 = 2;
    const MAX_BATCH_TURNS: Option<usize> = Some(4);
    type Message = Start;

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, start: &Start) {
        context.start_steps::<Self>(start, None).unwrap();
    }
}

impl StepActor for BatchedCounter {
    type Vote = ();

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, ()>) {
        self.0 += 1;
        context.send_empty_vote([Address::<Self>::new(context.get_key())]).unwrap();
    }
}

/// Returns the step, the key and the scalar of each row that is queued for `name`.
fn receive_rows(cluster: &TestCluster, name: &str, count: usize) -> Vec<(u64, u64, Number)> {
    let client = cluster.connect(&Recorder::new(name).get_client_name());
    let receive_row = |_| {
        let output = client.receive().unwrap();
        let row = RecordedRow::decode(&output.payload).unwrap();
        (row.step, output.sender.key, row.arrays[0].iter_numbers().next().unwrap())
    };
    let mut rows: Vec<_> = (0..count).map(receive_row).collect();
    rows.sort_by_key(|&(step, key, _)| (step, key));
    rows
}

#[test]
fn recorders_emit_the_selected_rows_of_single_and_batched_steps() {
    let app = (build_app().register_step_actor::<BatchedCounter>()).register_recorder(
        Recorder::new("counts"),
        |counter: &BatchedCounter, row| {
            row.add_scalar("count", counter.0);
        },
    );
    let cluster = TestCluster::start(app);
    let client = cluster.connect("test");
    client.control_steps(&cluster.app).set_step_limit(21).unwrap();
    let (ring, loops) =
        (build_topology(), Topology::from_edges((0..50).map(|it| (it, it))).unwrap());
    client.start_model::<Cell, _>(&StartPlan::new::<Cell>(&ring), |_, start| start).unwrap();
    let plan = StartPlan::new::<BatchedCounter>(&loops);
    client.start_model::<BatchedCounter, _>(&plan, |_, start| start).unwrap();
    client.control_steps(&cluster.app).run_to_step(21).unwrap();

    let rows = receive_rows(&cluster, "values", 6);
    let cells = [0, 10, 20].into_iter().flat_map(|step| [(step, 2), (step, 4)]);
    assert!(rows.iter().map(|&(step, key, _)| (step, key)).eq(cells));
    assert_eq!(rows[5].2, Number::Integer(read_values(&client)[4].into()));
    let build_row =
        |step: u64| (0..50).map(move |key| (step, key, Number::Integer((step + 1).into())));
    assert_eq!(
        receive_rows(&cluster, "counts", 21 * 50),
        Vec::from_iter((0..21).flat_map(build_row))
    );
    assert_eq!(client.audit().unwrap().queued_output_count, 6 + 21 * 50);
}
