//! Batch handlers on in-process nodes. One multicast makes a shard's actors ready together.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use seqmail::testing::{TestCluster, read_faults, wait_until};
use seqmail::{
    Actor, ActorFault, ActorId, Address, App, Client, Context, MessageTurn, StepActor, StepTurn,
    TimerTurn, Votes,
};
use serde::{Deserialize, Serialize};

const CELL_COUNT: u64 = 1200;
const FAILING_KEY: u64 = 77;
const PANIC_MESSAGE: &str = "the failing actor is in the batch";

/// The calls that `Failure::OwnTurn` has been in, with other actors.
static SHARED_CALL_COUNT: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Failure {
    #[default]
    None,
    Message,
    Timer,
    Step,
    OwnTurn,
}

/// Records the length of the batch of each turn. Group 3 shares shards and run queues with group 2.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Cell<const GROUP: u16> {
    failure: Failure,
    message_batch_lengths: Vec<usize>,
    timer_batch_lengths: Vec<usize>,
    step_batch_lengths: Vec<usize>,
    votes: Vec<Option<u64>>,
}

impl<const GROUP: u16> Actor for Cell<GROUP> {
    const GROUP: u16 = GROUP;
    const MAX_BATCH_TURNS: Option<usize> = Some(16);
    type Message = Failure;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, failure: &Failure) {
        let key = context.get_key();
        self.failure = if (GROUP, key) == (2, FAILING_KEY) { *failure } else { Failure::None };
        context.set_voters([Address::<Self>::new(key)]);
        context.set_timer(0, Duration::ZERO);
    }

    fn handle_message_turns(turns: &mut [MessageTurn<'_, Self>]) {
        let length = turns.len();
        turns.reverse();
        for turn in turns {
            turn.actor.message_batch_lengths.push(length);
            turn.actor.handle_batch(&mut turn.context, &mut turn.input);
            assert!(turn.actor.failure != Failure::Message, "{PANIC_MESSAGE}");
            if turn.actor.failure == Failure::OwnTurn {
                SHARED_CALL_COUNT.fetch_add(usize::from(length > 1), Relaxed);
                turn.fail(PANIC_MESSAGE);
            }
        }
    }

    fn handle_timer_turns(turns: &mut [TimerTurn<'_, Self>]) {
        let length = turns.len();
        for turn in turns {
            let key = turn.context.get_key();
            turn.actor.timer_batch_lengths.push(length);
            turn.context.send_vote([Address::<Self>::new(key)], &key).unwrap();
            assert!(turn.actor.failure != Failure::Timer, "{PANIC_MESSAGE}");
        }
    }
}

impl<const GROUP: u16> StepActor for Cell<GROUP> {
    type Vote = u64;

    fn handle_step(&mut self, _: &mut Context, votes: &mut Votes<'_, u64>) {
        self.votes.extend(votes.map(|(_, vote)| vote));
        assert!(self.failure != Failure::Step, "{PANIC_MESSAGE}");
    }

    fn handle_step_turns(turns: &mut [StepTurn<'_, Self>]) {
        let length = turns.len();
        for turn in turns {
            turn.actor.step_batch_lengths.push(length);
            turn.actor.handle_step(&mut turn.context, &mut turn.input);
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Starter;

impl Actor for Starter {
    const GROUP: u16 = 1;
    type Message = Failure;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, failure: &Failure) {
        for key in 0..CELL_COUNT {
            context.send(Address::<Cell<2>>::new(key), failure).unwrap();
            context.send(Address::<Cell<3>>::new(key), failure).unwrap();
        }
    }
}

/// Returns the other cells of group 2, after checking that each has had each turn exactly once.
fn run_cells(failure: Failure) -> (TestCluster, Client, Vec<Cell<2>>) {
    let app = App::new("batches", 1).register::<Starter>();
    let app = app.register_step_actor::<Cell<2>>().register_step_actor::<Cell<3>>();
    let cluster = TestCluster::start(app);
    let client = cluster.connect("test");
    client.send(Address::<Starter>::new(0), &failure).unwrap();
    let keys = (0..CELL_COUNT).filter(|key| *key != FAILING_KEY);
    let addresses: Vec<_> = keys.clone().map(Address::<Cell<2>>::new).collect();
    let cells: Vec<_> = wait_until("every cell has stepped", || {
        let cells = client.read_many(&addresses).unwrap().into_iter();
        cells.map(|cell| cell.filter(|cell| !cell.votes.is_empty())).collect()
    });
    for (key, cell) in keys.zip(&cells) {
        assert_eq!(list_batch_lengths(cell).map(Vec::len), [1; 3], "{cell:?}");
        assert_eq!(cell.votes, [Some(key)]);
    }
    (cluster, client, cells)
}

fn list_batch_lengths(cell: &Cell<2>) -> [&Vec<usize>; 3] {
    [&cell.message_batch_lengths, &cell.timer_batch_lengths, &cell.step_batch_lengths]
}

fn check_only_failing_actor_is_suspended(failure: Failure) {
    let (_cluster, client, _) = run_cells(failure);
    let suspensions = wait_until("an actor is suspended", || {
        let suspensions = read_faults(&client).filter_map(|fault| match fault {
            ActorFault::Suspended { actor, error } => Some((actor, error.contains(PANIC_MESSAGE))),
            _ => None,
        });
        Some(Vec::from_iter(suspensions)).filter(|suspensions| !suspensions.is_empty())
    });
    assert_eq!(suspensions, [(ActorId { group: 2, key: FAILING_KEY }, true)], "{failure:?}");
}

#[test]
fn ready_actors_of_one_type_share_calls_up_to_the_maximum_length() {
    let (_cluster, _, cells) = run_cells(Failure::None);
    for kind in 0..3 {
        let max_length = cells.iter().map(|cell| list_batch_lengths(cell)[kind][0]).max();
        assert_eq!(max_length, Cell::<2>::MAX_BATCH_TURNS, "kind {kind}");
    }
}

#[test]
fn panic_in_a_batch_suspends_only_the_actor_that_causes_it() {
    for failure in [Failure::Message, Failure::Timer, Failure::Step] {
        check_only_failing_actor_is_suspended(failure);
    }
}

#[test]
fn turn_that_is_failed_suspends_only_its_actor() {
    check_only_failing_actor_is_suspended(Failure::OwnTurn);
    assert!(SHARED_CALL_COUNT.load(Relaxed) > 0);
}
