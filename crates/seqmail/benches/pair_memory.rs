//! Measures the heap that 7.5 million live pairs take, on three nodes in this process.

use std::alloc::System;
use std::ops::Range;
use std::time::Duration;

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{Actor, ActorId, Address, App, Client, Context, Limits, Node};
use serde::{Deserialize, Serialize};

#[global_allocator]
static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, usize::MAX);

const ACTOR_COUNT: u64 = 300_000;
const FAN_OUT: u64 = 25;
const TREE_DEGREE: u64 = 64;
/// Primary, backup and standby.
const REPLICA_COUNT: f64 = 3.0;
/// Both ends' counters with no spare capacity: the least that a follower can hold.
const MIN_PAIR_BYTES: f64 = 28.0;

/// Has no state, so that only the runtime's memory changes.
#[derive(Serialize, Deserialize)]
struct Member;

#[derive(Serialize, Deserialize)]
enum Message {
    /// Spreads down a tree. Each actor votes for its neighbors with these indexes.
    Round(Range<u64>),
    Vote,
}

impl Actor for Member {
    const GROUP: u16 = 1;
    type Message = Message;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, message: &Message) {
        let Message::Round(indexes) = message else { return };
        let key = context.get_key();
        let children = (key * TREE_DEGREE + 1..ACTOR_COUNT).take(TREE_DEGREE as usize);
        context.multicast(children.map(Address::<Self>::new), message).unwrap();
        let neighbors = indexes.clone().map(|index| compute_neighbor(key, index));
        context.multicast(neighbors, &Message::Vote).unwrap();
    }
}

/// Pseudo-random, and distinct for each `index`.
fn compute_neighbor(key: u64, index: u64) -> Address<Member> {
    let hash = crc_fast::checksum(
        crc_fast::CrcAlgorithm::Crc64Nvme,
        &(key * FAN_OUT + index).to_le_bytes(),
    );
    let band = ACTOR_COUNT / FAN_OUT;
    Address::new(
        (key + index) % FAN_OUT
            + FAN_OUT * ((hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % band),
    )
}

fn run_round(client: &Client, indexes: Range<u64>) {
    client.send(Address::<Member>::new(0), &Message::Round(indexes)).unwrap();
    let mut idle_count = 0;
    wait_until("the cluster is idle", || {
        let nodes = client.get_status().unwrap().nodes;
        let mut shards = nodes.iter().flat_map(|node| &node.status.as_ref().unwrap().shards);
        let is_idle = shards.all(|shard| shard.mailbox_count + shard.outbox_bytes == 0);
        idle_count = if is_idle { idle_count + 1 } else { 0 };
        (idle_count == 3).then_some(())
    });
}

fn measure_heap_bytes() -> f64 {
    // The standbys catch up meanwhile.
    std::thread::sleep(Duration::from_secs(4));
    ALLOCATOR.allocated() as f64
}

fn count_pairs(client: &Client) -> u64 {
    let nodes = client.get_status().unwrap().nodes.into_iter();
    nodes.flat_map(|node| node.status.unwrap().shards).map(|shard| shard.pair_count).sum::<u64>()
        / 2
}

fn main() {
    let mut cluster =
        TestCluster::prepare(App::new("pairs", 1).register::<Member>(), Limits::default());
    for index in 0..3 {
        let mut options = cluster.build_options(index);
        options.timeouts.idle_pair = Duration::from_secs(86_400);
        cluster.nodes[index] = Some(Node::start(&cluster.app, &cluster.file, options).unwrap());
    }
    Client::create_cluster(&cluster.file, seqmail::testing::TIMEOUT).unwrap();
    let client = cluster.connect("driver");
    client.wait_until_redundant().unwrap();

    run_round(&client, 0..0);
    let (initial_count, initial_bytes) = (count_pairs(&client), measure_heap_bytes());
    (0..FAN_OUT).for_each(|index| run_round(&client, index..index + 1));
    let pair_count = (count_pairs(&client) - initial_count) as f64;
    let pair_bytes = (measure_heap_bytes() - initial_bytes) / pair_count;
    run_round(&client, 0..FAN_OUT);
    let burst_bytes = (measure_heap_bytes() - initial_bytes) / pair_count - pair_bytes;

    println!("{pair_count} pairs of {ACTOR_COUNT} actors. Heap bytes for each pair, both ends:");
    println!("{pair_bytes:6.1} on all three replicas");
    println!("{:6.1} on the mean replica", pair_bytes / REPLICA_COUNT);
    println!(
        "{:6.1} at most on the primaries",
        pair_bytes - (REPLICA_COUNT - 1.0) * MIN_PAIR_BYTES
    );
    println!("{burst_bytes:6.1} more, in message buffers, after all pairs have sent at once");
}
