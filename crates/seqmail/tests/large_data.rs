//! The largest states and messages, on in-process nodes.

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{Actor, ActorId, Address, App, Client, Context, SendError, TrackedBuffer};
use serde::{Deserialize, Serialize};

const MAX_MESSAGE_BYTES: usize = (16 << 20) + 1024;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Model {
    change_count: u64,
    layers: Vec<TrackedBuffer<u64>>,
}

#[derive(Serialize, Deserialize)]
enum Change {
    AddLayer { length: u64 },
    Scatter,
    Reverse,
}

impl Model {
    fn apply_change(&mut self, change: &Change) {
        self.change_count += 1;
        let mix =
            |index: u64| (index ^ self.change_count << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        match *change {
            Change::AddLayer { length } => self.layers.push((0..length).map(mix).collect()),
            Change::Reverse => self.layers.reverse(),
            Change::Scatter => {
                for layer in &mut self.layers {
                    for word in (0..25).map(mix) {
                        let index = word as usize % layer.len();
                        layer[index] ^= word;
                    }
                }
            }
        }
    }
}

impl Actor for Model {
    const GROUP: u16 = 1;
    type Message = Change;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, sender: ActorId, change: &Change) {
        self.apply_change(change);
        context.send_to(sender, &()).unwrap();
    }
}

/// Actor 0 forwards each message to actor 1. Both keep each message's length and checksum.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Relay {
    digests: Vec<(usize, u64)>,
}

impl Actor for Relay {
    const GROUP: u16 = 2;
    type Message = [u8];

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, message: &[u8]) {
        self.digests.push(compute_digest(message));
        if context.get_key() == 0 {
            let (next, oversized) = (Address::<Self>::new(1), vec![0; MAX_MESSAGE_BYTES + 1]);
            assert_eq!(
                context.send(next, &oversized),
                Err(SendError::TooLarge(oversized.len() as u64))
            );
            context.send(next, message).unwrap();
        }
    }
}

fn compute_digest(bytes: &[u8]) -> (usize, u64) {
    (bytes.len(), crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes))
}

fn start_cluster() -> (TestCluster, Client) {
    let cluster = TestCluster::start(App::new("large", 1).register::<Model>().register::<Relay>());
    let client = cluster.connect("driver");
    (cluster, client)
}

#[test]
fn state_of_64_mib_survives_a_failover_and_a_restart() {
    let (mut cluster, client) = start_cluster();
    let (address, mut expected) = (Address::<Model>::new(1), Model::default());
    let mut apply_change = |change| {
        client.send(address, &change).unwrap();
        client.receive().unwrap();
        expected.apply_change(&change);
    };
    apply_change(Change::AddLayer { length: 1000 });
    apply_change(Change::AddLayer { length: 8 << 20 });
    (0..20).for_each(|_| apply_change(Change::Scatter));

    let primary = cluster.find_primary(&client, address.into());
    cluster.stop_node(primary);
    [Change::Scatter, Change::Reverse, Change::Scatter].into_iter().for_each(&mut apply_change);
    apply_change(Change::AddLayer { length: 500 });
    cluster.start_node(primary);
    cluster.stop_all();
    cluster.start_all();
    apply_change(Change::Scatter);
    assert!(client.read(address).unwrap() == Some(expected), "the state differs");
}

#[test]
fn concurrent_reads_of_192_mib_from_one_node_complete() {
    const LENGTH: u64 = 3 << 18;
    let (_cluster, client) = start_cluster();
    let table = client.get_status().unwrap().table.unwrap();
    let shards =
        table.iter_assignments().filter(|(_, it)| it.primary == table.assignments[0].primary);
    let find_model = |(shard, _)| {
        (0..).map(Address::<Model>::new).find(|it| table.shard_map.get_shard((*it).into()) == shard)
    };
    let models: Vec<_> = shards.filter_map(find_model).collect();
    for model in &models {
        client.send(*model, &Change::AddLayer { length: LENGTH }).unwrap();
        client.receive().unwrap();
    }
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                for model in client.read_many(&models).unwrap() {
                    assert_eq!(model.unwrap().layers[0].len() as u64, LENGTH);
                }
            });
        }
    });
}

#[test]
fn messages_of_16_mib_keep_their_order_through_a_failover() {
    let (mut cluster, client) = start_cluster();
    let [first, second] = [0, 1].map(Address::<Relay>::new);
    let mut expected = Relay::default();
    for (index, length) in [10, MAX_MESSAGE_BYTES, 20, 1 << 20, 0].into_iter().enumerate() {
        let message: Vec<_> = (index..index + length).map(|value| (value % 251) as u8).collect();
        client.send(first, &message).unwrap();
        expected.digests.push(compute_digest(&message));
        if length == MAX_MESSAGE_BYTES {
            cluster.stop_node(cluster.find_primary(&client, first.into()));
        }
    }
    let relay = wait_until("every message is forwarded", || {
        client.read(second).unwrap().filter(|relay| relay.digests.len() >= expected.digests.len())
    });
    assert_eq!(relay, expected);
}
