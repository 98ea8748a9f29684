//! Measures one client thread against three nodes in this process, and checks every answer.

use std::collections::VecDeque;
use std::time::Instant;

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Client, Context, Payload, PendingSend, ReplyTo, SendFailure,
};
use serde::{Deserialize, Serialize};

const PAYLOAD: [u8; 200] = [7; 200];
const SEND_COUNT: u64 = 3_000_000;
const CALL_COUNT: usize = 1_000;

/// Counts its messages, and replies to an empty one.
#[derive(Serialize, Deserialize)]
struct Counter(u64);

impl Actor for Counter {
    const GROUP: u16 = 1;
    type Message = [u8];

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, message: &[u8]) {
        if message.len() == PAYLOAD.len() {
            self.0 += 1;
        } else {
            context.reply(ReplyTo::decode(message).unwrap(), &self.0).unwrap();
        }
    }
}

fn main() {
    for actor_count in [1_000, 300_000] {
        let cluster = TestCluster::start(App::new("bench", 1).register::<Counter>());
        let client = cluster.connect("bench");
        let counter = Address::<Counter>::new(u64::MAX);
        measure_latency("send", || client.send(counter, &PAYLOAD).unwrap());
        measure_latency("request", || {
            let encode = |reply_to: ReplyTo<u64>| reply_to.encode_with(<[u8]>::to_vec).unwrap();
            assert_eq!(client.request(counter, encode).unwrap(), CALL_COUNT as u64);
        });
        measure_latency("read", || assert!(client.read(counter).unwrap().is_some()));
        measure_throughput(&client, actor_count);
    }
}

fn measure_latency(name: &str, call: impl Fn()) {
    let time_call = |_| {
        let start = Instant::now();
        call();
        start.elapsed()
    };
    let mut durations: Vec<_> = (0..CALL_COUNT).map(time_call).collect();
    durations.sort();
    let (median, tail) = (durations[CALL_COUNT / 2], durations[CALL_COUNT * 99 / 100]);
    println!("{name}: p50 {median:.2?}, p99 {tail:.2?}");
}

fn measure_throughput(client: &Client, actor_count: u64) {
    let addresses: Vec<_> = (0..actor_count).map(Address::<Counter>::new).collect();
    let mut pending = VecDeque::new();
    let mut accepted_count = 0;
    let mut first_refusal = None;
    let mut record_outcome = |send: PendingSend| match send.wait() {
        Ok(()) => accepted_count += 1,
        Err(SendFailure::Refused(error)) => first_refusal = first_refusal.or(Some(error)),
        Err(failure) => panic!("{failure}"),
    };
    let start = Instant::now();
    for address in addresses.iter().cycle().take(SEND_COUNT as usize) {
        pending.push_back(client.start_send(*address, &PAYLOAD));
        while pending.front().is_some_and(PendingSend::is_resolved) {
            record_outcome(pending.pop_front().unwrap());
        }
    }
    pending.into_iter().for_each(record_outcome);
    let rate = accepted_count as f64 / start.elapsed().as_secs_f64();
    println!("{actor_count} recipients: {rate:.0} accepted sends/s");
    if let Some(error) = first_refusal {
        println!("{} refused, the first because {error}", SEND_COUNT - accepted_count);
    }

    let duration = wait_until("every accepted send is handled", || {
        let start = Instant::now();
        let counters = client.read_many(&addresses).unwrap();
        let handled_count: u64 = counters.iter().flatten().map(|counter| counter.0).sum();
        (handled_count == accepted_count).then(|| start.elapsed())
    });
    println!("{actor_count} recipients: read_many in {duration:.2?}");
}
