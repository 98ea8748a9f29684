//! A Rust model that starts from a topology, in a `Simulation` and on a cluster.

use std::path::PathBuf;
use std::time::Duration;

use seqmail::testing::TestCluster;
use seqmail::{
    Actor, ActorId, Address, App, Client, Context, Start, StartPlan, StepActor, Topology, Votes,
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
    App::new("cells", 1).register_step_actor::<Cell>()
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
