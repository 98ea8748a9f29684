//! A turn whose shard moves away runs on, and the shard can return before it ends.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::Duration;

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{
    Activity, Actor, ActorId, Address, App, Client, Context, Limits, MessageTurn, Node, ReplyTo,
};
use serde::{Deserialize, Serialize};

static IS_BLOCKED: AtomicBool = AtomicBool::new(false);
static IS_RELEASED: AtomicBool = AtomicBool::new(false);
static STARTED_TURN_COUNT: AtomicUsize = AtomicUsize::new(0);
static HUNG_KEY: OnceLock<u64> = OnceLock::new();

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

/// The first call with several turns never returns.
#[derive(Serialize, Deserialize)]
struct Member;

impl Actor for Member {
    const GROUP: u16 = 2;
    const MAX_BATCH_TURNS: Option<usize> = Some(16);
    type Message = Option<ReplyTo<()>>;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, message: &Self::Message) {
        match *message {
            Some(reply_to) => context.reply(reply_to, &()).unwrap(),
            None if context.get_key() == 0 => {
                context.multicast((1..500).map(Address::<Self>::new), &None).unwrap();
            }
            None => {}
        }
    }

    fn handle_message_turns(turns: &mut [MessageTurn<'_, Self>]) {
        if turns.len() > 1 && HUNG_KEY.set(turns[1].context.get_key()).is_ok() {
            thread::sleep(Duration::MAX);
        }
        for turn in turns {
            turn.actor.handle_batch(&mut turn.context, &mut turn.input);
        }
    }
}

/// Calls `visit` while the shard of `actor` is on another node.
fn move_shard_and_return(
    cluster: &TestCluster,
    client: &Client,
    actor: ActorId,
    visit: impl FnOnce(),
) {
    let home = cluster.find_primary(client, actor);
    let table = client.get_status().unwrap().table.unwrap();
    let node_id = table.get_assignment(table.shard_map.get_shard(actor)).unwrap().primary.unwrap();
    client.drain(node_id).unwrap();
    wait_until("the shard moves", || (cluster.find_primary(client, actor) != home).then_some(()));
    visit();
    client.undrain(node_id).unwrap();
    wait_until("the shard returns", || (cluster.find_primary(client, actor) == home).then_some(()));
}

#[test]
fn discarded_batch_is_abandoned_like_any_other() {
    let app = App::new("discarded-turns", 1).register::<Member>();
    let mut cluster = TestCluster::prepare_nodes(app, Limits::default(), 4);
    for index in 0..cluster.nodes.len() {
        let mut options = cluster.build_options(index);
        options.timeouts.batch_call = Duration::from_secs(5);
        cluster.nodes[index] = Some(Node::start(&cluster.app, &cluster.file, options).unwrap());
    }
    Client::create_cluster(&cluster.file, Client::DEFAULT_TIMEOUT).unwrap();
    let client = cluster.connect("driver");
    client.wait_until_redundant().unwrap();
    client.send(Address::<Member>::new(0), &None).unwrap();
    let member = Address::<Member>::new(wait_until("a batch hangs", || HUNG_KEY.get().copied()));
    move_shard_and_return(&cluster, &client, member.into(), || {});
    client.request(member, Some).unwrap();
}

#[test]
fn returned_shard_waits_for_its_discarded_turn() {
    let app = App::new("discarded-turns", 1).register::<Counter>();
    let mut cluster = TestCluster::prepare_nodes(app, Limits::default(), 4);
    cluster.start_all();
    Client::create_cluster(&cluster.file, Client::DEFAULT_TIMEOUT).unwrap();
    let (client, counter) = (cluster.connect("driver"), Address::<Counter>::new(0));
    client.wait_until_redundant().unwrap();
    client.send(counter, &None).unwrap();
    wait_until("the turn blocks", || IS_BLOCKED.load(Relaxed).then_some(()));
    move_shard_and_return(&cluster, &client, counter.into(), || {
        assert_eq!(client.request(counter, Some).unwrap().0, 2);
    });
    client.send(counter, &None).unwrap();
    wait_until("the message waits for the discarded turn", || {
        assert_eq!(STARTED_TURN_COUNT.load(Relaxed), 3, "the node has run two turns of the actor");
        matches!(client.inspect(counter).unwrap()?.activity, Activity::Running(_)).then_some(())
    });
    IS_RELEASED.store(true, Relaxed);
    assert_eq!(client.request(counter, Some).unwrap(), (4, false));
}
