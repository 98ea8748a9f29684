//! Messages that stalled actors hold at their senders stop no other work.

use std::time::Duration;

use seqmail::testing::{TIMEOUT, TestCluster, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Client, Context, Limits, Node, StepActor, Timer, Votes,
};
use serde::{Deserialize, Serialize};

const IDLE_PAIR_TIMEOUT: Duration = Duration::from_millis(300);
const TICK_INTERVAL: Duration = Duration::from_millis(5);
const PAYLOAD: &[u8] = &[0; 1000];

/// Counts its messages, unless its group is `STALLED_GROUP` or `STEP_GROUP`, which fail on each.
#[derive(Default, Serialize, Deserialize)]
struct Sink<const GROUP: u16>(u64);

const STALLED_GROUP: u16 = 1;
const STEP_GROUP: u16 = 2;
const HEALTHY_GROUP: u16 = 3;

impl<const GROUP: u16> Actor for Sink<GROUP> {
    const GROUP: u16 = GROUP;
    type Message = [u8];

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, _: &[u8]) {
        if GROUP != HEALTHY_GROUP {
            std::panic::resume_unwind(Box::new("this type is stalled"));
        }
        self.0 += 1;
    }
}

impl StepActor for Sink<STEP_GROUP> {
    type Vote = ();

    fn handle_step(&mut self, _: &mut Context, _: &mut Votes<'_, ()>) {}
}

/// Sends one message to each of `keys` in the first turn of a paced timer, and then only ticks.
#[derive(Default, Serialize, Deserialize)]
struct Source {
    group: u16,
    keys: Vec<u64>,
    tick_count: u64,
}

impl Actor for Source {
    const GROUP: u16 = 4;
    type Message = (u16, Vec<u64>);

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, message: &Self::Message) {
        (self.group, self.keys) = message.clone();
        context.set_paced_timer(0, Duration::ZERO);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        for key in std::mem::take(&mut self.keys) {
            match self.group {
                STALLED_GROUP => context.send(Address::<Sink<STALLED_GROUP>>::new(key), PAYLOAD),
                STEP_GROUP => context.send(Address::<Sink<STEP_GROUP>>::new(key), PAYLOAD),
                _ => context.send(Address::<Sink<HEALTHY_GROUP>>::new(key), PAYLOAD),
            }
            .expect("a paced turn has room");
        }
        self.tick_count += 1;
        context.set_paced_timer(0, TICK_INTERVAL);
    }
}

fn start_cluster() -> (TestCluster, Client) {
    let limits = Limits { shard_inbox_bytes: 1000, ..Limits::default() };
    let app = App::new("held-messages", 1).register::<Source>().register::<Sink<STALLED_GROUP>>();
    let app = app.register_step_actor::<Sink<STEP_GROUP>>().register::<Sink<HEALTHY_GROUP>>();
    let mut cluster = TestCluster::prepare(app, limits);
    for index in 0..cluster.nodes.len() {
        let mut options = cluster.build_options(index);
        options.timeouts.park_delay = Duration::from_millis(50);
        options.timeouts.idle_pair = IDLE_PAIR_TIMEOUT;
        cluster.nodes[index] = Some(Node::start(&cluster.app, &cluster.file, options).unwrap());
    }
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    let client = cluster.connect("driver");
    client.wait_until_redundant().unwrap();
    (cluster, client)
}

fn list_keys_of_first_shard(client: &Client, group: u16, count: usize) -> Vec<u64> {
    let shard_map = client.get_status().unwrap().table.unwrap().shard_map.clone();
    (0..).filter(|&key| shard_map.get_shard(ActorId { group, key }).0 == 0).take(count).collect()
}

#[test]
fn one_held_message_stops_no_paced_timer() {
    for group in [STALLED_GROUP, STEP_GROUP] {
        let (_cluster, client) = start_cluster();
        let [flooder, ticker] = [0, 1].map(Address::<Source>::new);
        client.send(flooder, &(group, vec![0; 500])).unwrap();
        wait_until("the recipient's shard is full", || {
            let nodes = client.get_status().unwrap().nodes.into_iter().flat_map(|node| node.status);
            nodes.flat_map(|node| node.shards).find(|shard| shard.parked_bytes >= 1000)
        });
        client.send(ticker, &(group, vec![0])).unwrap();
        // That many ticks take several sweeps for idle pairs.
        let tick_count = 5 * IDLE_PAIR_TIMEOUT.as_millis() / TICK_INTERVAL.as_millis();
        wait_until("the timer has kept firing", || {
            client.read(ticker).unwrap().filter(|ticker| u128::from(ticker.tick_count) > tick_count)
        });
    }
}

/// More actors stall than one parking pass takes. The healthy one gets more than a window.
#[test]
fn many_stalled_actors_in_a_full_shard_block_no_lane() {
    const MESSAGE_COUNT: usize = 10_000;
    let (_cluster, client) = start_cluster();
    let [first, second] = list_keys_of_first_shard(&client, Source::GROUP, 2)[..] else { panic!() };
    let stalled_keys = list_keys_of_first_shard(&client, STALLED_GROUP, 3000);
    let last_actor = ActorId { group: STALLED_GROUP, key: stalled_keys[2999] };
    client.send(Address::<Source>::new(first), &(STALLED_GROUP, stalled_keys)).unwrap();
    wait_until("the last actor has failed", || {
        client.inspect(last_actor).unwrap().filter(|actor| !actor.faults.is_empty())
    });
    let key = list_keys_of_first_shard(&client, HEALTHY_GROUP, 1)[0];
    client
        .send(Address::<Source>::new(second), &(HEALTHY_GROUP, vec![key; MESSAGE_COUNT]))
        .unwrap();
    wait_until("the healthy actor has handled every message", || {
        let sink = client.read(Address::<Sink<HEALTHY_GROUP>>::new(key)).unwrap();
        sink.filter(|sink| sink.0 == MESSAGE_COUNT as u64)
    });
}
