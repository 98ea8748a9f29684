//! Bursts that are far larger than the default buffers, on in-process nodes.

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Client, Context, Refusals, SendError, StepActor, Votes,
};
use serde::{Deserialize, Serialize};

const READER_NAME: &str = "reader";

#[derive(Serialize, Deserialize)]
enum Command {
    Emit { count: u32, padding_bytes: usize },
    Multicast { count: u64, length: usize },
    Vote { count: u64, length: usize },
}

#[derive(Default, Serialize, Deserialize)]
struct Source;

impl Actor for Source {
    const GROUP: u16 = 1;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        match *command {
            Command::Emit { count, padding_bytes } => (0..count).for_each(|index| {
                let payload = [&index.to_le_bytes()[..], &vec![0; padding_bytes]].concat();
                context.emit(READER_NAME, &payload[..]).unwrap()
            }),
            Command::Vote { count, length } => {
                let recipients = (0..count).map(Address::<Stepper>::new);
                context.send_vote(recipients, &vec![7; length][..]).unwrap()
            }
            Command::Multicast { count, length } => context
                .multicast((0..count).map(Address::<Sink>::new), &vec![7; length][..])
                .unwrap(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Sink {
    lengths: Vec<usize>,
}

impl Actor for Sink {
    const GROUP: u16 = 2;
    type Message = [u8];

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, message: &[u8]) {
        self.lengths.push(message.len());
    }
}

/// Its voters are sources 0 and 1.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Stepper {
    lengths: Vec<usize>,
}

impl Actor for Stepper {
    const GROUP: u16 = 3;
    type Message = ();

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, (): &()) {
        context.set_voters([0, 1].map(Address::<Source>::new));
    }
}

impl StepActor for Stepper {
    type Vote = [u8];
    const VOTER_GROUPS: &[u16] = &[Source::GROUP];

    fn handle_step(&mut self, _: &mut Context, votes: &mut Votes<'_, [u8]>) {
        self.lengths.extend(votes.map(|(_, vote)| vote.unwrap().len()));
    }
}

fn start_cluster() -> (TestCluster, Client) {
    let app = App::new("bursts", 1).register::<Source>().register::<Sink>();
    let cluster = TestCluster::start(app.register_step_actor::<Stepper>());
    let client = cluster.connect("driver");
    (cluster, client)
}

fn get_link_bytes(client: &Client) -> u64 {
    let nodes = client.get_status().unwrap().nodes;
    nodes.iter().filter_map(|node| Some(node.status.as_ref()?.link_traffic.total_bytes)).sum()
}

#[test]
fn client_that_acknowledges_in_batches_receives_a_burst_past_its_parking_quota() {
    const COUNT: u32 = 30_000;
    const BATCH_LENGTH: u64 = 1999;
    let (cluster, client) = start_cluster();
    let reader = cluster.connect(READER_NAME);
    client
        .send(Address::<Source>::new(0), &Command::Emit { count: COUNT, padding_bytes: 2000 })
        .unwrap();
    wait_until("the parking quota is reached", || {
        let statuses =
            client.get_status().unwrap().nodes.into_iter().filter_map(|node| node.status);
        statuses.flat_map(|status| status.shards).find(|shard| shard.parked_bytes > 30 << 20)
    });
    for index in 0..COUNT {
        let output = reader.receive().unwrap();
        assert_eq!(output.payload[..4], index.to_le_bytes());
        if output.number.is_multiple_of(BATCH_LENGTH) {
            reader.start_acknowledge(output.number).unwrap();
        }
    }
}

#[test]
fn large_multicast_is_not_transmitted_once_for_each_recipient() {
    const COUNT: u64 = 3000;
    const LENGTH: usize = 1_100_000;
    let (_cluster, client) = start_cluster();
    client
        .send(Address::<Source>::new(0), &Command::Multicast { count: COUNT, length: LENGTH })
        .unwrap();
    let sinks: Vec<_> = (0..COUNT).map(Address::<Sink>::new).collect();
    let states = wait_until("every sink has a state", || {
        client.read_many(&sinks).unwrap().into_iter().collect::<Option<Vec<_>>>()
    });
    assert_eq!(states, vec![Sink { lengths: vec![LENGTH] }; COUNT as usize]);
    let copy_count = get_link_bytes(&client) / LENGTH as u64;
    assert!(copy_count < 50, "{copy_count} copies were transmitted");
}

#[test]
fn refusals_of_a_large_multicast_have_a_short_description() {
    let refusal = (Address::<Sink>::new(5).into(), SendError::OutboxFull);
    let text = format!("{:?}", Refusals(vec![refusal; 100_000]));
    assert!(text.len() < 200 && text.contains("100000 sends were refused, the first to actor 2/5"));
}

#[test]
fn large_vote_is_not_parked_once_for_each_recipient() {
    const COUNT: u64 = 500;
    const LENGTH: usize = 600_000;
    let (_cluster, client) = start_cluster();
    let steppers: Vec<_> = (0..COUNT).map(Address::<Stepper>::new).collect();
    let sends: Vec<_> = steppers.iter().map(|stepper| client.start_send(*stepper, &())).collect();
    sends.iter().for_each(|send| send.wait().unwrap());
    client
        .send(Address::<Source>::new(0), &Command::Vote { count: COUNT, length: LENGTH })
        .unwrap();
    let (shard_count, parked_bytes) = wait_until("every vote is parked", || {
        let statuses =
            client.get_status().unwrap().nodes.into_iter().filter_map(|node| node.status);
        let shards: Vec<_> = statuses.flat_map(|status| status.shards).collect();
        let parked_bytes: u64 = shards.iter().map(|shard| shard.parked_bytes).sum();
        (parked_bytes > 0 && shards.iter().all(|shard| shard.outbox_bytes == 0))
            .then_some((shards.len(), parked_bytes as usize))
    });
    assert!(parked_bytes < 4 * shard_count * LENGTH, "{parked_bytes} bytes are parked");
    client.send(Address::<Source>::new(1), &Command::Vote { count: COUNT, length: 1 }).unwrap();
    let expected = vec![Some(Stepper { lengths: vec![LENGTH, 1] }); COUNT as usize];
    wait_until("every actor has stepped", || {
        (client.read_many(&steppers).unwrap() == expected).then_some(())
    });
}

/// Each of the 24 shards has more actors than one pass parks or copies.
#[test]
fn audits_balance_while_the_votes_of_many_new_actors_are_parked() {
    const COUNT: u64 = 220_000;
    let (_cluster, client) = start_cluster();
    client.send(Address::<Source>::new(0), &Command::Vote { count: COUNT, length: 1 }).unwrap();
    let report = wait_until("every vote is parked", || {
        let statuses =
            client.get_status().unwrap().nodes.into_iter().filter_map(|node| node.status);
        let is_parked = statuses.flat_map(|status| status.shards).all(|it| it.outbox_bytes == 0);
        let report = client.audit().unwrap();
        assert_eq!(report.mismatches, []);
        (is_parked && report.actor_count > COUNT).then_some(report)
    });
    assert_eq!(report.queued_count, COUNT);
}
