//! Heat diffuses over a graph, in lock step. `docs/tutorial-rust.md` explains this program.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use seqmail::{
    Actor, ActorId, Address, App, Context, Placement, StepActor, Timer, Topology, Votes,
};
use seqmail_cli::{Program, Run};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Cell {
    pub temperature: f64,
    pub remaining_steps: u64,
    neighbors: Vec<Address<Cell>>,
}

#[derive(Serialize, Deserialize)]
pub struct Start {
    temperature: f64,
    step_count: u64,
    neighbors: Vec<Address<Cell>>,
}

impl Actor for Cell {
    const GROUP: u16 = 1;
    const PLACEMENT: Placement = Placement::Graph;
    type Message = Start;

    fn create(_key: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _sender: ActorId, start: &Start) {
        self.temperature = start.temperature;
        self.remaining_steps = start.step_count;
        self.neighbors = start.neighbors.clone();
        // A paced timer waits for room, so the first vote is never refused.
        context.set_paced_timer(0, Duration::ZERO);
    }

    fn handle_timer(&mut self, context: &mut Context, _timer: Timer) {
        context.set_voters(self.neighbors.iter().copied());
        self.vote(context);
    }
}

impl StepActor for Cell {
    type Vote = f64;

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, f64>) {
        let flows = votes.filter_map(|(_, vote)| Some(vote? - self.temperature));
        self.temperature += 0.001 * flows.sum::<f64>();
        self.remaining_steps -= 1;
        self.vote(context);
    }
}

impl Cell {
    fn vote(&self, context: &mut Context) {
        if self.remaining_steps > 0 {
            let neighbors = self.neighbors.iter().copied();
            context.send_vote(neighbors, &self.temperature).expect("a paced turn has room");
        }
    }
}

/// The `[application]` section of the configuration file.
#[derive(Deserialize)]
struct Parameters {
    edge_list: PathBuf,
    step_count: u64,
}

pub fn supply_input(run: &Run) -> Result<()> {
    let Parameters { edge_list, step_count } = run.get_config().parse_parameters()?;
    let topology = Topology::load(edge_list)?.to_symmetric()?;
    run.get_client().place_graph::<Cell>(topology.iter_edges())?;
    for key in topology.iter_keys() {
        let neighbors = topology.iter_out_neighbors(key).map(Address::new).collect();
        let temperature = if key == 0 { 100.0 } else { 0.0 };
        run.send(Address::<Cell>::new(key), &Start { temperature, step_count, neighbors })?;
    }
    Ok(())
}

pub fn is_finished(run: &Run) -> Result<bool> {
    let Parameters { edge_list, .. } = run.get_config().parse_parameters()?;
    let addresses: Vec<_> =
        Topology::load(edge_list)?.iter_keys().map(Address::<Cell>::new).collect();
    let cells = run.get_client().read_many(&addresses)?;
    Ok(cells.iter().all(|cell| cell.as_ref().is_some_and(|cell| cell.remaining_steps == 0)))
}

pub fn build_app() -> App {
    App::new("diffusion", "1").register_step_actor::<Cell>()
}

fn main() -> std::process::ExitCode {
    seqmail_cli::run(Program::new(build_app()).on_start(supply_input).finish_when(is_finished))
}
