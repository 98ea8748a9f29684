//! Refusals, paced timers and wake-ups, on in-process nodes.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Client, Context, Limits, NodeOptions, SendError, Timer,
};
use serde::{Deserialize, Serialize};

/// Far more than the buffers of `start_cluster` hold.
const MESSAGE_COUNT: u32 = 3000;
const PADDING_BYTES: usize = 2000;

/// For each key, whether that consumer's handler blocks. Each test has its own key.
static IS_BLOCKED: [AtomicBool; 3] = [const { AtomicBool::new(false) }; 3];
const HEALTHY_KEY: u64 = 2;

#[derive(Default, Serialize, Deserialize)]
struct Consumer {
    count: u32,
}

impl Actor for Consumer {
    const GROUP: u16 = 1;
    type Message = (u32, Vec<u8>);

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, (index, _): &Self::Message) {
        let is_blocked = &IS_BLOCKED[context.get_key() as usize];
        wait_until("the consumer may run", || (!is_blocked.load(Ordering::Relaxed)).then_some(()));
        assert_eq!(*index, self.count);
        self.count += 1;
    }
}

/// Sends `MESSAGE_COUNT` messages to the consumer with its own key, a few in each turn.
#[derive(Default, Serialize, Deserialize)]
struct Producer {
    is_paced: bool,
    sent_count: u32,
    refusals: Vec<SendError>,
}

impl Actor for Producer {
    const GROUP: u16 = 2;
    type Message = bool;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, is_paced: &bool) {
        self.is_paced = *is_paced;
        context.set_paced_timer(0, Duration::ZERO);
    }

    fn handle_timer(&mut self, context: &mut Context, timer: Timer) {
        let consumer = Address::<Consumer>::new(context.get_key());
        for index in (self.sent_count..MESSAGE_COUNT).take(10) {
            if let Err(error) = context.send(consumer, &(index, vec![0; PADDING_BYTES])) {
                self.refusals.push(error);
                return context.wake_when_room(timer.id, consumer);
            }
            self.sent_count += 1;
        }
        match self.is_paced {
            _ if self.sent_count == MESSAGE_COUNT => {}
            true => context.set_paced_timer_at(timer.id, timer.due),
            false => context.set_timer_at(timer.id, timer.due),
        }
    }
}

fn start_cluster() -> (TestCluster, Client) {
    let limits = Limits {
        shard_outbox_bytes: 512 << 10,
        lane_queue_bytes: 128 << 10,
        receive_window_bytes: 256 << 10,
        actor_backlog_bytes: 16 << 10,
        shard_inbox_bytes: 512 << 10,
        ..Limits::default()
    };
    let app = App::new("flow", 1).register::<Consumer>().register::<Producer>();
    let cluster = TestCluster::start_with_limits(app, limits);
    let client = cluster.connect("driver");
    (cluster, client)
}

#[track_caller]
fn wait_until_consumed(client: &Client, key: u64) -> Producer {
    wait_until("every message is consumed", || {
        client.read(Address::<Consumer>::new(key)).unwrap().filter(|it| it.count == MESSAGE_COUNT)
    });
    client.read(Address::new(key)).unwrap().unwrap()
}

/// Blocks consumer `key` while another pair completes and a node is lost, then lets it finish.
fn run_with_blocked_consumer(key: u64, is_paced: bool) -> Producer {
    let (mut cluster, client) = start_cluster();
    IS_BLOCKED[key as usize].store(true, Ordering::Relaxed);
    let producer = Address::<Producer>::new(key);
    client.send(producer, &is_paced).unwrap();
    client.send(Address::<Producer>::new(HEALTHY_KEY), &true).unwrap();
    assert_eq!(wait_until_consumed(&client, HEALTHY_KEY).refusals, []);

    wait_until("the producer has run out of room", || {
        let producer = client.read(producer).unwrap()?;
        (producer.is_paced || !producer.refusals.is_empty()).then_some(())
    });

    cluster.stop_node(cluster.find_primary(&client, producer.into()));
    assert!(client.read(producer).unwrap().unwrap().sent_count < MESSAGE_COUNT / 2);
    IS_BLOCKED[key as usize].store(false, Ordering::Relaxed);
    wait_until_consumed(&client, key)
}

#[test]
fn paced_producer_slows_down_and_is_never_refused() {
    assert_eq!(run_with_blocked_consumer(0, true).refusals, []);
}

#[test]
fn refused_producer_is_woken_when_there_is_room() {
    let refusals = run_with_blocked_consumer(1, false).refusals;
    assert!(!refusals.is_empty());
    assert!(refusals.len() < MESSAGE_COUNT as usize, "a wake-up came without room");
}

#[test]
fn limits_are_set_by_name_and_validated() {
    let mut options = NodeOptions::new("unused");
    options.set_limit("Actor-Backlog-Bytes", 77).unwrap();
    let cases = [
        ("actor_backlog_bytes", 0, "invalid limits.actor_backlog_bytes 0: expected at least 1"),
        ("part_bytes", 1 << 30, "invalid limits.part_bytes 1073741824: expected at most 8 MiB"),
        ("outbox", 1, "unknown limit \"outbox\"; expected one of shard_outbox_bytes, lane_queue"),
    ];
    for (name, bytes, expected) in cases {
        let error = options.set_limit(name, bytes).unwrap_err().to_string();
        assert!(error.starts_with(expected), "{error}");
    }
    assert_eq!(options.limits.actor_backlog_bytes, 77);
}
