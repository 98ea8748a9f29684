//! Measures three nodes in this process that have little to do: the time from a send to the
//! recipient's handler on another node, idle CPU time, and a start and restart with many actors.

use std::sync::Mutex;
use std::sync::mpsc::{self, Sender};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use seqmail::testing::{TIMEOUT, TestCluster, wait_until};
use seqmail::{Actor, ActorId, Address, App, Client, Context};
use serde::{Deserialize, Serialize};

const SAMPLE_COUNT: usize = 300;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const IDLE_DURATION: Duration = Duration::from_secs(3);
const ACTOR_COUNT: u64 = 300_000;
const STATE_WORDS: usize = 32;

static LATENCIES: Mutex<Option<Sender<Duration>>> = Mutex::new(None);

#[derive(Serialize, Deserialize)]
struct Relay {
    state: Vec<f64>,
}

#[derive(Serialize, Deserialize)]
enum Message {
    Initialize,
    Forward(Address<Relay>),
    SentAt(SystemTime),
}

impl Actor for Relay {
    const GROUP: u16 = 1;
    type Message = Message;

    fn create(_: u64) -> Self {
        Self { state: Vec::new() }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, message: &Message) {
        match *message {
            Message::Initialize => self.state = vec![context.get_key() as f64; STATE_WORDS],
            Message::Forward(recipient) => {
                context.send(recipient, &Message::SentAt(SystemTime::now())).unwrap();
            }
            Message::SentAt(time) => {
                let latency = time.elapsed().unwrap_or_default();
                LATENCIES.lock().unwrap().as_ref().unwrap().send(latency).unwrap();
            }
        }
    }
}

fn main() {
    let start_time = Instant::now();
    let mut cluster = TestCluster::start(App::new("bench", 1).register::<Relay>());
    let creation_duration = start_time.elapsed();
    let client = cluster.connect("bench");
    measure_latency(&cluster, &client);

    let start_time = Instant::now();
    let addresses: Vec<_> = (0..ACTOR_COUNT).map(Address::<Relay>::new).collect();
    for batch in addresses.chunks(50_000) {
        let start_send =
            |address: &Address<Relay>| client.start_send(*address, &Message::Initialize);
        let sends: Vec<_> = batch.iter().map(start_send).collect();
        sends.into_iter().for_each(|send| send.wait().unwrap());
    }
    wait_until_initialized(&client, &addresses);
    println!("start, {ACTOR_COUNT} actors: {:.2?}", creation_duration + start_time.elapsed());
    measure_idle_cpu(&client);

    drop(client);

    cluster.stop_all();
    let start_time = Instant::now();
    cluster.start_all();
    wait_until_initialized(&cluster.connect("bench"), &addresses);
    println!("restart, {ACTOR_COUNT} actors: {:.2?}", start_time.elapsed());
}

fn measure_latency(cluster: &TestCluster, client: &Client) {
    let find_node = |address: &Address<Relay>| cluster.find_primary(client, (*address).into());
    let sender = Address::new(0);
    let recipient = (1..).map(Address::new).find(|other| find_node(other) != find_node(&sender));
    let (latency_sender, latency_receiver) = mpsc::channel();
    *LATENCIES.lock().unwrap() = Some(latency_sender);
    let take_sample = |_| {
        sleep(SAMPLE_INTERVAL);
        client.send(sender, &Message::Forward(recipient.unwrap())).unwrap();
        latency_receiver.recv_timeout(TIMEOUT).unwrap()
    };
    let mut latencies: Vec<_> = (0..SAMPLE_COUNT).map(take_sample).collect();
    latencies.sort();
    let (median, tail) = (latencies[SAMPLE_COUNT / 2], latencies[SAMPLE_COUNT * 99 / 100]);
    println!("message between two nodes: p50 {median:.2?}, p99 {tail:.2?}");
}

fn measure_idle_cpu(client: &Client) {
    // The nodes share this process, so each reports the CPU time of all.
    let read_cpu_time = || client.get_status().unwrap().nodes[0].usage.as_ref().unwrap().cpu_time;
    sleep(IDLE_DURATION);
    let start = read_cpu_time();
    sleep(IDLE_DURATION);
    let percent = 100.0 * (read_cpu_time() - start).div_duration_f64(IDLE_DURATION) / 3.0;
    println!("idle node, {} actors: {percent:.2}% of a core", ACTOR_COUNT / 3);
}

fn wait_until_initialized(client: &Client, addresses: &[Address<Relay>]) {
    wait_until("every actor has its state", || {
        let relays = client.read_many(addresses).unwrap();
        let is_initialized = |(key, relay): (usize, &Option<Relay>)| {
            relay.as_ref().is_some_and(|relay| relay.state == [key as f64; STATE_WORDS])
        };
        relays.iter().enumerate().all(is_initialized).then_some(())
    });
}
