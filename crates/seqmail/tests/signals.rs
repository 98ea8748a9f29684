//! Signal handlers belong to the whole process, so this test has a program of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use seqmail::testing::TestCluster;
use seqmail::{Actor, ActorId, App, Context, Placement};
use serde::{Deserialize, Serialize};
use signal_hook::consts::SIGTERM;

#[derive(Serialize, Deserialize)]
struct Vertex;

impl Actor for Vertex {
    const GROUP: u16 = 1;
    const PLACEMENT: Placement = Placement::Graph;
    type Message = ();

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, (): &()) {}
}

#[test]
fn sigterm_reaches_the_application_while_a_graph_is_partitioned() {
    const VERTEX_COUNT: u64 = 100_000;
    let cluster = TestCluster::start(App::new("signals", 1).register::<Vertex>());
    let client = cluster.connect("test");
    let is_handled = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(SIGTERM, is_handled.clone()).unwrap();
    thread::scope(|scope| {
        let ring = (0..VERTEX_COUNT).map(|key| (key, (key + 1) % VERTEX_COUNT));
        let placement = scope.spawn(|| client.place_graph::<Vertex>(ring));
        while !placement.is_finished() {
            // `raise` returns after the handler has run in this thread.
            signal_hook::low_level::raise(SIGTERM).unwrap();
            assert!(is_handled.swap(false, Ordering::SeqCst));
            thread::yield_now();
        }
        placement.join().unwrap().unwrap();
    });
}
