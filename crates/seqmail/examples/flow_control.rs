//! Measures refusals in a burst to one actor, and the rate of a cycle of actors with small buffers.
//!
//! Usage: flow_control burst MESSAGE_COUNT MICROSECONDS_PER_MESSAGE, or flow_control cycle|steps
//! outbox|lane|window|all BYTES. Three nodes run in this process.

use std::env;
use std::time::{Duration, Instant};

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{Actor, ActorId, Address, App, Client, Context, Limits, StepActor, Timer, Votes};
use serde::{Deserialize, Serialize};

const HUB: Address<Hub> = Address::new(0);
const SENDER_COUNT: u64 = 100;
/// A burst takes this many ticks.
const TICK_COUNT: u64 = 20;
const TICK_PERIOD: Duration = Duration::from_millis(15);
const CYCLE_LENGTH: u64 = 12;
/// Each actor of the cycle starts this many tokens, which make `HOP_COUNT` hops each.
const TOKEN_COUNT: u64 = 100;
const HOP_COUNT: u64 = 5;
const STEP_COUNT: u64 = 100;
const PAYLOAD_BYTES: usize = 200;

#[derive(Default, Serialize, Deserialize)]
struct Hub {
    handled_count: u64,
}

impl Actor for Hub {
    const GROUP: u16 = 1;
    /// The first byte is the time to spend on it, in microseconds.
    type Message = [u8];

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, message: &[u8]) {
        let end = Instant::now() + Duration::from_micros(message[0].into());
        while Instant::now() < end {}
        self.handled_count += 1;
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Sender {
    /// The messages for each tick, and their first byte.
    plan: (u64, u8),
    tick_count: u64,
    refused_count: u64,
}

impl Actor for Sender {
    const GROUP: u16 = 2;
    type Message = (u64, u8);

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, plan: &(u64, u8)) {
        self.plan = *plan;
        context.set_timer(0, TICK_PERIOD);
    }

    fn handle_timer(&mut self, context: &mut Context, timer: Timer) {
        for _ in 0..self.plan.0 {
            let result = context.send(HUB, &[self.plan.1; PAYLOAD_BYTES][..]);
            self.refused_count += u64::from(result.is_err());
        }
        self.tick_count += 1;
        if self.tick_count < TICK_COUNT {
            context.set_timer_at(0, timer.due + TICK_PERIOD);
        }
    }
}

/// Passes each token to the next actor, and retries when there is room.
#[derive(Default, Serialize, Deserialize)]
struct Relay {
    handled_count: u64,
    sent_count: u64,
}

impl Actor for Relay {
    const GROUP: u16 = 3;
    type Message = [u8];

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, token: &[u8]) {
        self.handled_count += u64::from(!token.is_empty());
        self.send_tokens(context);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        self.send_tokens(context);
    }
}

impl Relay {
    fn send_tokens(&mut self, context: &mut Context) {
        let next = Address::<Self>::new((context.get_key() + 1) % CYCLE_LENGTH);
        while self.sent_count < (TOKEN_COUNT + self.handled_count).min(TOKEN_COUNT * HOP_COUNT) {
            if context.send(next, &[0; PAYLOAD_BYTES][..]).is_err() {
                return context.wake_when_room(0, next);
            }
            self.sent_count += 1;
        }
    }
}

/// Votes for both of its neighbors on the cycle.
#[derive(Default, Serialize, Deserialize)]
struct Stepper {
    step_count: u64,
}

impl Actor for Stepper {
    const GROUP: u16 = 4;
    type Message = ();

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, _: &()) {
        context.set_paced_timer(0, Duration::ZERO);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        context.set_voters(list_neighbors(context.get_key()));
        context.send_vote(list_neighbors(context.get_key()), &[0; PAYLOAD_BYTES][..]).unwrap();
    }
}

impl StepActor for Stepper {
    type Vote = [u8];

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, [u8]>) {
        assert_eq!(votes.count(), 2);
        self.step_count += 1;
        if self.step_count < STEP_COUNT {
            context.send_vote(list_neighbors(context.get_key()), &[0; PAYLOAD_BYTES][..]).unwrap();
        }
    }
}

fn list_neighbors(key: u64) -> [Address<Stepper>; 2] {
    [key + 1, key + CYCLE_LENGTH - 1].map(|key| Address::new(key % CYCLE_LENGTH))
}

fn main() {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [mode, first, second] = &arguments[..] else { panic!("expected three arguments") };
    let number: usize = second.parse().expect("the third argument is a number");
    let mut limits = Limits::default();
    let buffers = [
        ("outbox", &mut limits.shard_outbox_bytes),
        ("lane", &mut limits.lane_queue_bytes),
        ("window", &mut limits.receive_window_bytes),
    ];
    for (name, limit) in buffers {
        if first == name || first == "all" {
            *limit = number;
        }
    }
    let app = App::new("flow-control", 1).register::<Hub>().register::<Sender>();
    let app = app.register::<Relay>().register_step_actor::<Stepper>();
    let cluster = TestCluster::start_with_limits(app, limits);
    let (client, start) = (cluster.connect("driver"), Instant::now());
    match mode.as_str() {
        "burst" => run_burst(&client, first.parse().expect("MESSAGE_COUNT is a number"), number),
        "cycle" => {
            start_actors::<Relay>(&client, CYCLE_LENGTH, &[]);
            let is_done = |relay: &Relay| relay.handled_count == TOKEN_COUNT * HOP_COUNT;
            wait_for_actors(&client, CYCLE_LENGTH, is_done);
        }
        "steps" => {
            start_actors::<Stepper>(&client, CYCLE_LENGTH, &());
            wait_for_actors(&client, CYCLE_LENGTH, |it: &Stepper| it.step_count == STEP_COUNT);
        }
        _ => panic!("unknown mode {mode}"),
    }
    println!("{}: {:.2?}", arguments.join(" "), start.elapsed());
}

fn run_burst(client: &Client, message_count: u64, microseconds: usize) {
    let plan = (message_count / SENDER_COUNT / TICK_COUNT, microseconds as u8);
    start_actors::<Sender>(client, SENDER_COUNT, &plan);
    let senders = wait_for_actors(client, SENDER_COUNT, |it: &Sender| it.tick_count == TICK_COUNT);
    let refused_count: u64 = senders.iter().map(|sender| sender.refused_count).sum();
    let sent_count = plan.0 * SENDER_COUNT * TICK_COUNT;
    wait_for_actors(client, 1, |hub: &Hub| hub.handled_count == sent_count - refused_count);
    print!("{refused_count} of {sent_count} refused; ");
}

fn start_actors<A: Actor>(client: &Client, actor_count: u64, message: &A::Message) {
    let start_send = |key| client.start_send(Address::<A>::new(key), message);
    for (key, send) in (0..).zip((0..actor_count).map(start_send).collect::<Vec<_>>()) {
        if send.wait().is_err() {
            wait_until("a refused send is accepted", || start_send(key).wait().ok());
        }
    }
}

fn wait_for_actors<A: Actor>(client: &Client, count: u64, is_done: impl Fn(&A) -> bool) -> Vec<A> {
    let addresses: Vec<_> = (0..count).map(Address::<A>::new).collect();
    wait_until("the actors are done", || {
        let actors: Vec<_> = client.read_many(&addresses).unwrap().into_iter().flatten().collect();
        (actors.len() == addresses.len() && actors.iter().all(&is_done)).then_some(actors)
    })
}
