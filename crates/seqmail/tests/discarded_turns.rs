//! A turn whose shard moves away runs on, and the shard can return before it ends.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::Duration;

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{Actor, ActorId, Address, App, Client, Context, Limits, ReplyTo};
use serde::{Deserialize, Serialize};

static IS_BLOCKED: AtomicBool = AtomicBool::new(false);
static IS_RELEASED: AtomicBool = AtomicBool::new(false);
static STARTED_TURN_COUNT: AtomicUsize = AtomicUsize::new(0);

/// The first turn of the process blocks. A reply has the count, and whether that turn still runs.
#[derive(Serialize, Deserialize)]
struct Counter(u32);

impl Actor for Counter {
    const GROUP: u16 = 1;
    type Message = Option<ReplyTo<(u32, bool)>>;

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, message: &Self::Message) {
        self.0 += 1;
        if STARTED_TURN_COUNT.fetch_add(1, Relaxed) == 0 {
            IS_BLOCKED.store(true, Relaxed);
            while !IS_RELEASED.load(Relaxed) {
                thread::sleep(Duration::from_millis(10));
            }
            self.0 += 1000;
            IS_BLOCKED.store(false, Relaxed);
        }
        if let Some(reply_to) = *message {
            context.reply(reply_to, &(self.0, IS_BLOCKED.load(Relaxed))).unwrap();
        }
    }
}

/// Only the last assertion may fail: the discarded turn has no effect.
#[test]
#[should_panic(expected = "the node has run two turns of the actor")]
fn returned_shard_waits_for_its_discarded_turn() {
    let app = App::new("discarded-turns", 1).register::<Counter>();
    let mut cluster = TestCluster::prepare_nodes(app, Limits::default(), 4);
    cluster.start_all();
    Client::create_cluster(&cluster.file, Client::DEFAULT_TIMEOUT).unwrap();
    let (client, counter) = (cluster.connect("driver"), Address::<Counter>::new(0));
    let find_primary = || cluster.find_primary(&client, counter.into());
    client.wait_until_redundant().unwrap();
    client.send(counter, &None).unwrap();
    wait_until("the turn blocks", || IS_BLOCKED.load(Relaxed).then_some(()));
    let home = find_primary();
    let table = client.get_status().unwrap().table.unwrap();
    let shard = table.shard_map.get_shard(counter.into());
    let node_id = table.get_assignment(shard).unwrap().primary.unwrap();
    client.drain(node_id).unwrap();
    wait_until("the shard moves", || (find_primary() != home).then_some(()));
    assert_eq!(client.request(counter, Some).unwrap().0, 2);
    client.undrain(node_id).unwrap();
    wait_until("the shard returns", || (find_primary() == home).then_some(()));
    let reply = client.request(counter, Some);
    IS_RELEASED.store(true, Relaxed);
    wait_until("the turn ends", || (!IS_BLOCKED.load(Relaxed)).then_some(()));
    assert_eq!(client.request(counter, Some).unwrap().0, 4);
    assert!(!matches!(reply, Ok((_, true))), "the node has run two turns of the actor");
}
