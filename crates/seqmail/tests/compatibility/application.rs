//! The application of the fixtures. Their states and messages have these types, so keep the fields.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use rand_core::Rng;
use seqmail::{
    Actor, ActorId, Address, App, Context, Placement, Random, StepActor, Timer, TrackedBuffer,
    Votes,
};
use serde::{Deserialize, Serialize};

/// Set by the generator, so that `Command::Block` and the overdue timer never commit.
pub static IS_BLOCKING: AtomicBool = AtomicBool::new(false);

pub const SOURCE: &str = "source";
pub const SINK: &str = "sink";
pub const SEED: u64 = 42;
pub const CELL_COUNT: u64 = 12;
pub const WEIGHT_COUNT: u64 = 4096;
pub const OVERDUE_TIMER: u32 = 1;
pub const FUTURE_TIMER: u32 = 2;
pub const FUTURE_TIME: Duration = Duration::from_secs(10_000_000_000);

// The keys of the recorders.
pub const LARGE: u64 = 0;
pub const FORWARDER: u64 = 1;
pub const IDLE_RECIPIENT: u64 = 2;
pub const PARKED_RECIPIENT: u64 = 3;
pub const UNACKNOWLEDGED_RECIPIENT: u64 = 4;
pub const TIMER_OWNER: u64 = 5;
pub const EARLY_VOTER: u64 = 6;
pub const LATE_VOTER: u64 = u64::MAX;

#[derive(Serialize, Deserialize)]
pub struct Recorder {
    pub notes: Vec<u64>,
    pub fired_timers: Vec<u32>,
    pub weights: TrackedBuffer<u64>,
    random: Random,
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    Note(u64),
    Block,
    Forward { key: u64, note: u64 },
    Emit(u64),
    Vote(Option<u64>),
    CreateWeights,
    SetWeight { index: usize, weight: u64 },
    SetTimers,
    NoteRandomNumber,
}

/// Has the votes of each step, from `EARLY_VOTER` and then `LATE_VOTER`.
#[derive(Serialize, Deserialize)]
pub struct Cell {
    pub steps: Vec<Vec<Option<u64>>>,
}

pub fn build_app() -> App {
    App::new("fixture", 1).register::<Recorder>().register_step_actor::<Cell>()
}

pub fn list_cells() -> Vec<Address<Cell>> {
    (0..CELL_COUNT).map(Address::new).collect()
}

pub fn list_edges() -> impl Iterator<Item = (u64, u64)> {
    (1..CELL_COUNT).map(|key| (key - 1, key))
}

impl Actor for Recorder {
    const GROUP: u16 = 1;
    type Message = Command;

    fn create(key: u64) -> Self {
        let random = Random::new(SEED, Address::<Self>::new(key));
        Self { notes: vec![], fired_timers: vec![], weights: vec![].into(), random }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        match *command {
            Command::Note(note) => self.notes.push(note),
            Command::Block => block_in_generator(),
            Command::Forward { key, note } => {
                context.send(Address::<Self>::new(key), &Command::Note(note)).unwrap();
            }
            Command::Emit(output) => context.emit(SINK, &output).unwrap(),
            Command::Vote(Some(vote)) => context.send_vote(list_cells(), &vote).unwrap(),
            Command::Vote(None) => context.send_empty_vote(list_cells()).unwrap(),
            Command::CreateWeights => {
                self.weights = Vec::from_iter((0..WEIGHT_COUNT).map(|index| index % 7)).into();
            }
            Command::SetWeight { index, weight } => self.weights[index] = weight,
            Command::SetTimers => {
                context.set_timer_at(OVERDUE_TIMER, UNIX_EPOCH + Duration::from_secs(1));
                context.set_paced_timer_at(FUTURE_TIMER, UNIX_EPOCH + FUTURE_TIME);
            }
            Command::NoteRandomNumber => self.notes.push(self.random.next_u64()),
        }
    }

    fn handle_timer(&mut self, _: &mut Context, timer: Timer) {
        block_in_generator();
        self.fired_timers.push(timer.id);
    }
}

impl Actor for Cell {
    const GROUP: u16 = 300;
    const PLACEMENT: Placement = Placement::Graph;
    type Message = ();

    fn create(_: u64) -> Self {
        Self { steps: vec![] }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, (): &()) {
        context.set_voters([EARLY_VOTER, LATE_VOTER].map(Address::<Recorder>::new));
    }
}

impl StepActor for Cell {
    const VOTER_GROUPS: &'static [u16] = &[Recorder::GROUP];
    type Vote = u64;

    fn handle_step(&mut self, _: &mut Context, votes: &mut Votes<'_, u64>) {
        self.steps.push(votes.map(|(_, vote)| vote).collect());
    }
}

fn block_in_generator() {
    while IS_BLOCKING.load(Ordering::SeqCst) {
        thread::park();
    }
}
