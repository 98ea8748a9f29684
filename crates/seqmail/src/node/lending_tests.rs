//! Loans on in-process nodes, which are told that they have idle cores.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, Instant};

use seqmail_core::metrics::{Work, WorkCounts};
use serde::{Deserialize, Serialize};

use crate::testing::{TestCluster, wait_until};
use crate::{Actor, ActorId, Address, App, Context, StepActor, Votes};

const CORE_COUNT: usize = 4;
const CELL_COUNT: usize = 3000;
/// A node's round then takes several milliseconds, and its turns still count as short.
const TURN_DURATION: Duration = Duration::from_micros(5);
/// The cells of group 1 form one ring, and those of group 2 depend on no other.
const RING: u16 = 1;
const INDEPENDENT: u16 = 2;
const BLOCKING_CELL_COUNT: usize = 8;

/// Indexed by group and key.
static STEP_COUNTS: [[AtomicU32; CELL_COUNT]; 3] =
    [const { [const { AtomicU32::new(0) }; CELL_COUNT] }; 3];
static SHOULD_BLOCK: AtomicBool = AtomicBool::new(false);

#[derive(Serialize, Deserialize)]
struct Cell<const GROUP: u16>(usize);

impl<const GROUP: u16> Cell<GROUP> {
    const OFFSETS: &[usize] = if GROUP == RING { &[1, 7, 59] } else { &[0] };

    fn get_address(key: usize) -> Address<Self> {
        Address::new((key % CELL_COUNT) as u64)
    }

    fn send_votes(&self, context: &mut Context) {
        let recipients = Self::OFFSETS.iter().map(|offset| Self::get_address(self.0 + offset));
        context.send_vote(recipients, &()).unwrap();
    }
}

impl<const GROUP: u16> Actor for Cell<GROUP> {
    const GROUP: u16 = GROUP;
    type Message = ();

    fn create(key: u64) -> Self {
        Self(key as usize)
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, (): &()) {
        let voters = Self::OFFSETS.iter().map(|it| Self::get_address(self.0 + CELL_COUNT - it));
        context.set_voters(voters);
        self.send_votes(context);
    }
}

impl<const GROUP: u16> StepActor for Cell<GROUP> {
    type Vote = ();

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, ()>) {
        let start_time = Instant::now();
        while start_time.elapsed() < TURN_DURATION {}
        if GROUP == INDEPENDENT && self.0 < BLOCKING_CELL_COUNT {
            wait_until("the test ends", || (!SHOULD_BLOCK.load(Relaxed)).then_some(()));
        }
        STEP_COUNTS[usize::from(GROUP)][self.0].fetch_add(1, Relaxed);
        self.send_votes(context);
    }
}

fn start_cells<const GROUP: u16>() -> TestCluster {
    let cluster = TestCluster::start(App::new("loans", 1).register_step_actor::<Cell<GROUP>>());
    let client = cluster.connect("client");
    let sends = (0..CELL_COUNT).map(|key| client.start_send(Cell::<GROUP>::get_address(key), &()));
    Vec::from_iter(sends).iter().for_each(|send| send.wait().unwrap());
    cluster
}

/// Waits until each cell that never blocks has run `step_count` more steps. Returns the nodes' totals.
fn run_steps(cluster: &TestCluster, group: u16, step_count: u32) -> WorkCounts {
    let counts = &STEP_COUNTS[usize::from(group)][BLOCKING_CELL_COUNT..];
    let targets = Vec::from_iter(counts.iter().map(|count| count.load(Relaxed) + step_count));
    wait_until("the steps have run", || {
        let mut totals = WorkCounts::default();
        for node in cluster.nodes.iter().flatten() {
            let mut state = node.runtime.lock_state().ok().unwrap();
            state.scheduler.assume_idle_cores(CORE_COUNT);
            totals += state.core.get_work_counts();
        }
        counts
            .iter()
            .zip(&targets)
            .all(|(it, target)| it.load(Relaxed) >= *target)
            .then_some(totals)
    })
}

#[test]
fn round_wakes_each_worker_once_and_seals_one_record_for_each_shard() {
    let cluster = start_cells::<RING>();
    let (start, end) = (run_steps(&cluster, RING, 20), run_steps(&cluster, RING, 50));
    let count_per_round = |work| {
        (end[work] - start[work]) as f64 / (end[Work::StepRound] - start[Work::StepRound]) as f64
    };
    let counts @ [loan_count, wakeup_count, record_count] =
        [Work::Loan, Work::LoanWakeup, Work::Record].map(count_per_round);
    // A worker that the watchdog finds preempted is replaced.
    assert!(wakeup_count <= 1.5 * (CORE_COUNT - 1) as f64, "{counts:?}");
    assert!(loan_count >= 4.0 && record_count <= 10.0, "{counts:?}");
}

#[test]
fn turn_that_blocks_under_a_loan_stops_no_other_actor_of_its_shard() {
    let cluster = start_cells::<INDEPENDENT>();
    let start = run_steps(&cluster, INDEPENDENT, 20);
    SHOULD_BLOCK.store(true, Relaxed);
    let end = run_steps(&cluster, INDEPENDENT, 20);
    SHOULD_BLOCK.store(false, Relaxed);
    assert!(end[Work::Loan] > start[Work::Loan], "the nodes have stopped lending");
}
