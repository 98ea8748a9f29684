//! The threads that slow turns start do not outlive their use.

use std::sync::atomic::{AtomicUsize, Ordering};

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{Actor, ActorId, Address, App, Context};
use serde::{Deserialize, Serialize};

const ACTOR_COUNT: usize = 12;

static STARTED_TURN_COUNT: AtomicUsize = AtomicUsize::new(0);
static EXITED_THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

struct ExitCounter;

impl Drop for ExitCounter {
    fn drop(&mut self) {
        EXITED_THREAD_COUNT.fetch_add(1, Ordering::Relaxed);
    }
}

thread_local!(static EXIT_COUNTER: ExitCounter = const { ExitCounter });

/// Blocks until the turns of its round all run at once, each on its own thread.
#[derive(Serialize, Deserialize)]
struct Blocker;

impl Actor for Blocker {
    const GROUP: u16 = 1;
    type Message = usize;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, round: &usize) {
        EXIT_COUNTER.with(|_| STARTED_TURN_COUNT.fetch_add(1, Ordering::Relaxed));
        wait_for_round(*round);
    }
}

fn wait_for_round(round: usize) {
    wait_until("every turn of the round has started", || {
        (STARTED_TURN_COUNT.load(Ordering::Relaxed) >= round * ACTOR_COUNT).then_some(())
    });
}

#[test]
fn idle_workers_exit_and_later_slow_turns_get_new_ones() {
    let cluster = TestCluster::start(App::new("workers", 1).register::<Blocker>());
    let client = cluster.connect("client");
    for round in 1..=2 {
        let previous_count = EXITED_THREAD_COUNT.load(Ordering::Relaxed);
        for address in (0..ACTOR_COUNT as u64).map(Address::<Blocker>::new) {
            client.send(address, &round).unwrap();
        }
        wait_for_round(round);
        // Each node keeps one thread for its loop.
        let expected_count = previous_count + ACTOR_COUNT - cluster.nodes.len();
        wait_until("the surplus workers exit", || {
            (EXITED_THREAD_COUNT.load(Ordering::Relaxed) >= expected_count).then_some(())
        });
    }
}
