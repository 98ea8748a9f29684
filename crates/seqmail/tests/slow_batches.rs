//! A hung actor of a type with a batch handler does not stop the others of its batch.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{Actor, ActorId, Address, App, Client, Context, MessageTurn, Timer};
use serde::{Deserialize, Serialize};

const CELL_COUNT: u64 = 600;
const TICK_COUNT: u32 = 3;

/// The key of the first actor that has led a call of several turns. Its turns block.
static HUNG_KEY: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
static IS_RELEASED: AtomicBool = AtomicBool::new(false);
static RETURNED_CALL_COUNT: AtomicUsize = AtomicUsize::new(0);

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Cell {
    message_count: u32,
    tick_count: u32,
}

impl Actor for Cell {
    const GROUP: u16 = 2;
    const MAX_BATCH_TURNS: Option<usize> = Some(16);
    type Message = ();

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, _: &()) {
        if HUNG_KEY.get() == Some(&context.get_key()) {
            while !IS_RELEASED.load(Relaxed) {
                std::thread::sleep(Duration::from_millis(10));
            }
            RETURNED_CALL_COUNT.fetch_add(1, Relaxed);
        }
        self.message_count += 1;
        context.set_timer(0, Duration::ZERO);
    }

    fn handle_message_turns(turns: &mut [MessageTurn<'_, Self>]) {
        if let [first, _, ..] = turns {
            HUNG_KEY.get_or_init(|| first.context.get_key());
        }
        for turn in turns {
            turn.actor.handle_batch(&mut turn.context, &mut turn.input);
        }
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        self.tick_count += 1;
        if self.tick_count < TICK_COUNT {
            context.set_timer(0, Duration::from_millis(10));
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Starter;

impl Actor for Starter {
    const GROUP: u16 = 1;
    type Message = ();

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, _: &()) {
        context.multicast((0..CELL_COUNT).map(Address::<Cell>::new), &()).unwrap();
    }
}

fn count_finished_cells(client: &Client) -> u64 {
    let addresses: Vec<_> = (0..CELL_COUNT).map(Address::<Cell>::new).collect();
    let expected = Some(Cell { message_count: 1, tick_count: TICK_COUNT });
    client.read_many(&addresses).unwrap().iter().filter(|cell| **cell == expected).count() as u64
}

#[test]
fn hung_call_stops_only_its_own_actor_and_commits_nothing_when_it_returns() {
    let cluster = TestCluster::start(App::new("slow", 1).register::<Starter>().register::<Cell>());
    let client = cluster.connect("test");
    client.send(Address::<Starter>::new(0), &()).unwrap();
    wait_until("all but one cell have finished, and that one hangs", || {
        (count_finished_cells(&client) == CELL_COUNT - 1).then(|| HUNG_KEY.get()).flatten()
    });
    IS_RELEASED.store(true, Relaxed);
    wait_until("the abandoned call and the actor's own have returned", || {
        (RETURNED_CALL_COUNT.load(Relaxed) >= 2).then_some(())
    });
    wait_until("each cell has had each turn once", || {
        (count_finished_cells(&client) == CELL_COUNT).then_some(())
    });
}
