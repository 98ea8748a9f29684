//! Measures flow control on three nodes in this process: the share of a burst to one actor that is
//! refused, and the speed of a cycle of actors whose buffers are full. Every message is checked.

use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{Actor, ActorId, Address, App, Client, Context, Limits, Timer};
use serde::{Deserialize, Serialize};

const NODE_COUNT: usize = 3;
const SENDER_COUNT: u64 = 500;
/// A refusal follows from the backlog of earlier turns, so a burst has several.
const BURST_TICK_COUNT: u32 = 20;
const BURST_TICK_PERIOD: Duration = Duration::from_millis(10);
/// The handler time of a whole burst.
const BURST_WORK: Duration = Duration::from_millis(600);
const TOKEN_BYTES: usize = 200;
const CYCLE_DURATION: Duration = Duration::from_secs(2);

fn main() {
    for (messages_per_tick, message_bytes) in [(1, 200), (4, 200), (10, 200), (2, 1000)] {
        let start_time = SystemTime::UNIX_EPOCH;
        measure_burst(Burst { start_time, messages_per_tick, message_bytes });
    }
    let defaults = Limits::default;
    measure_cycle("one token, default limits", defaults(), [1, 0, 0]);
    for limit in [1, 4096] {
        let cases = [
            ("shard_outbox_bytes", Limits { shard_outbox_bytes: limit, ..defaults() }),
            ("lane_queue_bytes", Limits { lane_queue_bytes: limit, ..defaults() }),
            ("receive_window_bytes", Limits { receive_window_bytes: limit, ..defaults() }),
        ];
        for (name, limits) in cases {
            measure_cycle(&format!("{name}={limit}"), limits, [100; NODE_COUNT]);
        }
    }
}

fn measure_burst(mut burst: Burst) {
    let cluster = TestCluster::start(App::new("bench", 1).register::<Sender>().register::<Hub>());
    let client = cluster.connect("bench");
    let addresses: Vec<_> = (0..SENDER_COUNT).map(Address::<Sender>::new).collect();
    burst.start_time = SystemTime::now() + Duration::from_millis(500);
    let sends: Vec<_> = addresses.iter().map(|it| client.start_send(*it, &burst)).collect();
    sends.into_iter().for_each(|send| send.wait().unwrap());
    sleep(burst.start_time.duration_since(SystemTime::now()).unwrap_or_default() + BURST_WORK);

    let accepted_counts: Vec<u32> = wait_until("every sender has finished", || {
        let senders = client.read_many(&addresses).unwrap().into_iter();
        let is_finished = |sender: &Sender| sender.tick_count == BURST_TICK_COUNT;
        senders.map(|sender| Some(sender.filter(is_finished)?.accepted_count)).collect()
    });
    let hub = wait_until("the hub has handled every accepted message", || {
        let hub = client.read(Address::<Hub>::new(0)).unwrap()?;
        (hub.handled_counts == accepted_counts).then_some(hub)
    });
    assert_eq!(hub.order_error_count, 0);
    let (offered_count, accepted_count) =
        (burst.count_messages(), accepted_counts.iter().sum::<u32>());
    println!(
        "burst of {offered_count} messages of {} bytes, {BURST_WORK:?} of work: {:.1}% refused, \
         the rest handled after {:.0?}",
        burst.message_bytes,
        100.0 * f64::from(offered_count - accepted_count) / f64::from(offered_count),
        hub.last_time.duration_since(burst.start_time).unwrap(),
    );
}

/// Each node has one actor of the cycle, which starts with its entry of `token_counts`.
fn measure_cycle(label: &str, limits: Limits, token_counts: [u32; NODE_COUNT]) {
    let cluster = TestCluster::start_with_limits(App::new("bench", 1).register::<Relay>(), limits);
    let client = cluster.connect("bench");
    let find_address = |node: usize| {
        let mut addresses = (0..).map(Address::<Relay>::new);
        addresses.find(|it| cluster.find_primary(&client, (*it).into()) == node).unwrap()
    };
    let addresses: [_; NODE_COUNT] = std::array::from_fn(find_address);
    let end_time = SystemTime::now() + CYCLE_DURATION;
    for (index, token_count) in token_counts.into_iter().enumerate() {
        let successor = addresses[(index + 1) % NODE_COUNT];
        let start = RelayMessage::Start { successor, token_count, end_time };
        client.send(addresses[index], &start).unwrap();
    }
    sleep(CYCLE_DURATION);

    let relays = wait_until_drained(&client, &addresses, token_counts.iter().sum());
    assert!(relays.iter().all(|relay| relay.order_error_count == 0));
    let actor_seconds = CYCLE_DURATION.as_secs_f64() * NODE_COUNT as f64;
    let rate = f64::from(relays.iter().map(|relay| relay.sent_count).sum::<u32>()) / actor_seconds;
    println!("cycle with {label}: an actor sends {rate:.0} messages a second");
}

fn wait_until_drained(
    client: &Client,
    addresses: &[Address<Relay>],
    token_count: u32,
) -> Vec<Relay> {
    wait_until("the actors hold every token", || {
        let relays: Vec<_> = client.read_many(addresses).unwrap().into_iter().flatten().collect();
        (relays.iter().map(|relay| relay.token_count).sum::<u32>() == token_count).then_some(relays)
    })
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Burst {
    start_time: SystemTime,
    /// Of each sender.
    messages_per_tick: u32,
    message_bytes: usize,
}

impl Burst {
    fn count_messages(self) -> u32 {
        SENDER_COUNT as u32 * BURST_TICK_COUNT * self.messages_per_tick
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Sender {
    burst: Option<Burst>,
    tick_count: u32,
    accepted_count: u32,
}

impl Actor for Sender {
    const GROUP: u16 = 1;
    type Message = Burst;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, burst: &Burst) {
        self.burst = Some(*burst);
        context.set_timer_at(0, burst.start_time);
    }

    fn handle_timer(&mut self, context: &mut Context, timer: Timer) {
        let burst = self.burst.unwrap();
        let work_nanos = (BURST_WORK / burst.count_messages()).subsec_nanos();
        let mut message = vec![0; burst.message_bytes];
        for _ in 0..burst.messages_per_tick {
            message[..8].copy_from_slice(bytemuck::bytes_of(&[self.accepted_count, work_nanos]));
            self.accepted_count +=
                u32::from(context.send(Address::<Hub>::new(0), &message).is_ok());
        }
        self.tick_count += 1;
        if self.tick_count < BURST_TICK_COUNT {
            context.set_timer_at(0, timer.due + BURST_TICK_PERIOD);
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Hub {
    /// By sender.
    handled_counts: Vec<u32>,
    order_error_count: u32,
    last_time: SystemTime,
}

impl Actor for Hub {
    const GROUP: u16 = 2;
    type Message = [u8];

    fn create(_: u64) -> Self {
        let handled_counts = vec![0; SENDER_COUNT as usize];
        Self { handled_counts, order_error_count: 0, last_time: SystemTime::UNIX_EPOCH }
    }

    fn handle(&mut self, _: &mut Context, sender: ActorId, message: &[u8]) {
        let start_time = Instant::now();
        let [number, work_nanos]: [u32; 2] = bytemuck::pod_read_unaligned(&message[..8]);
        let handled_count = &mut self.handled_counts[sender.key as usize];
        self.order_error_count += u32::from(number != *handled_count);
        *handled_count += 1;
        self.last_time = SystemTime::now();
        while start_time.elapsed() < Duration::from_nanos(work_nanos.into()) {
            std::hint::spin_loop();
        }
    }
}

#[derive(Serialize, Deserialize)]
enum RelayMessage {
    Start { successor: Address<Relay>, token_count: u32, end_time: SystemTime },
    Token { number: u32, padding: Vec<u8> },
}

/// Passes on every token that it holds, until a send is refused.
#[derive(Default, Serialize, Deserialize)]
struct Relay {
    /// With the time at which the actor stops sending.
    successor: Option<(Address<Relay>, SystemTime)>,
    token_count: u32,
    sent_count: u32,
    received_count: u32,
    order_error_count: u32,
}

impl Actor for Relay {
    const GROUP: u16 = 3;
    type Message = RelayMessage;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, message: &RelayMessage) {
        match *message {
            RelayMessage::Start { successor, token_count, end_time } => {
                self.successor = Some((successor, end_time));
                self.token_count += token_count;
            }
            RelayMessage::Token { number, .. } => {
                self.order_error_count += u32::from(number != self.received_count);
                self.received_count += 1;
                self.token_count += 1;
            }
        }
        self.send_tokens(context);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        self.send_tokens(context);
    }
}

impl Relay {
    fn send_tokens(&mut self, context: &mut Context) {
        let Some((successor, _)) = self.successor.filter(|(_, end)| SystemTime::now() < *end)
        else {
            return;
        };
        while self.token_count > 0 {
            let token =
                RelayMessage::Token { number: self.sent_count, padding: vec![0; TOKEN_BYTES] };
            if context.send(successor, &token).is_err() {
                return context.wake_when_room(0, successor);
            }
            self.token_count -= 1;
            self.sent_count += 1;
        }
    }
}
