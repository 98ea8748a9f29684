//! Heat diffuses over a graph, in lock step. `docs/tutorial-rust.md` explains this program.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use seqmail::{
    Actor, ActorId, Address, App, Context, Placement, StepActor, Timer, Topology, Votes,
};
use seqmail_cli::{Program, Run, expand_path};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
struct Cell {
    temperature: f64,
    remaining_steps: u64,
    neighbors: Vec<Address<Cell>>,
}

#[derive(Serialize, Deserialize)]
struct Start {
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
        } else {
            context.send(TALLY, &Report::Finished).expect("a paced turn has room");
        }
    }
}

/// Counts the cells that have taken their last step.
#[derive(Default, Serialize, Deserialize)]
struct Tally {
    cell_count: Option<usize>,
    finished_count: usize,
}

#[derive(Serialize, Deserialize)]
enum Report {
    CellCount(usize),
    Finished,
}

const TALLY: Address<Tally> = Address::new(0);

impl Actor for Tally {
    const GROUP: u16 = 2;
    type Message = Report;

    fn create(_key: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, _context: &mut Context, _sender: ActorId, report: &Report) {
        match *report {
            Report::CellCount(count) => self.cell_count = Some(count),
            Report::Finished => self.finished_count += 1,
        }
    }
}

/// The `[application]` section of the configuration file.
#[derive(Serialize, Deserialize)]
struct Parameters {
    edge_list: PathBuf,
    step_count: u64,
}

pub fn supply_input(run: &Run) -> Result<()> {
    let Parameters { edge_list, step_count } = run.get_config().parse_parameters()?;
    let topology = Topology::load(expand_path(edge_list)?)?.to_symmetric()?;
    run.get_client().place_graph::<Cell>(topology.iter_edges())?;
    for key in topology.iter_keys() {
        let neighbors = topology.iter_out_neighbors(key).map(Address::new).collect();
        let temperature = if key == 0 { 100.0 } else { 0.0 };
        run.send(Address::<Cell>::new(key), &Start { temperature, step_count, neighbors })?;
    }
    run.send(TALLY, &Report::CellCount(topology.iter_keys().count()))
}

pub fn is_finished(run: &Run) -> Result<bool> {
    let tally = run.get_client().read(TALLY)?;
    Ok(tally.is_some_and(|tally| tally.cell_count == Some(tally.finished_count)))
}

pub fn write_results(run: &Run) -> Result<()> {
    let Parameters { edge_list, .. } = run.get_config().parse_parameters()?;
    let addresses: Vec<_> =
        Topology::load(expand_path(edge_list)?)?.iter_keys().map(Address::<Cell>::new).collect();
    let mut text = "key,temperature\n".to_owned();
    for (address, cell) in addresses.iter().zip(run.get_client().read_many(&addresses)?) {
        text += &format!("{},{}\n", address.get_key(), cell.unwrap_or_default().temperature);
    }
    Ok(std::fs::write(run.get_results_directory().join("temperatures.csv"), text)?)
}

pub fn build_app() -> App {
    App::new("diffusion", "1").register_step_actor::<Cell>().register::<Tally>()
}

pub fn main() -> std::process::ExitCode {
    let program = Program::new(build_app()).on_start(supply_input).finish_when(is_finished);
    seqmail_cli::run(program.on_finish(write_results))
}
