//! Workloads that each make one per-actor or per-message collection grow to `count` entries.

use std::sync::RwLock;
use std::time::Duration;

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{Actor, ActorId, Address, App, Client, Context, ReplyTo, StepActor, Timer, Votes};
use serde::{Deserialize, Serialize};

/// Runs to its end, and checks that every entry was handled once.
pub type Workload = fn(&Client, u64);

/// Each with its name and a count that a large model usually reaches.
pub const WORKLOADS: [(&str, u64, Workload); 11] = [
    ("timers", 1000, fire_timers),
    ("voters", 200, |client, count| collect_votes(client, count, 10)),
    ("early-votes", 100, |client, count| collect_votes(client, 2, count)),
    ("recipients", 1000, multicast_to_new_actors),
    ("sends", 1000, send_to_many_actors),
    ("mailbox", 1000, |client, count| send_to_hub(client, 1, count, false)),
    ("parked", 1000, |client, count| send_to_hub(client, 1, count, true)),
    ("senders", 200, |client, count| send_to_hub(client, count, 4, true)),
    ("outputs", 1000, acknowledge_outputs),
    ("client-sends", 1000, pipeline_sends),
    ("client-requests", 1000, pipeline_requests),
];

const CLIENT_NAME: &str = "driver";
const HUB: Address<Hub> = Address::new(0);
const SOURCE: Address<Source> = Address::new(0);
const RECIPIENT_COUNT: u64 = 100;

/// `HubCommand::Block` does not return while a workload has the write lock.
static HUB_LOCK: RwLock<()> = RwLock::new(());

pub fn start_cluster() -> (TestCluster, Client) {
    let app = App::new("collections", 1).register_step_actor::<Hub>();
    let cluster = TestCluster::start(app.register::<Voter>().register::<Source>());
    let client = cluster.connect(CLIENT_NAME);
    (cluster, client)
}

/// Counts timers, votes, `Count` and `Reply`.
#[derive(Serialize, Deserialize)]
struct Hub(u64);

#[derive(Serialize, Deserialize)]
enum HubCommand {
    Count,
    Reply(ReplyTo<u64>),
    Block,
    SetTimers(u32),
    SetVoters(u64),
}

impl Actor for Hub {
    const GROUP: u16 = 1;
    type Message = HubCommand;

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &HubCommand) {
        match *command {
            HubCommand::Count => self.0 += 1,
            HubCommand::Reply(reply_to) => {
                context.reply(reply_to, &self.0).unwrap();
                self.0 += 1;
            }
            HubCommand::Block => drop(HUB_LOCK.read()),
            HubCommand::SetTimers(count) => {
                (0..count).for_each(|id| context.set_timer(id, Duration::ZERO))
            }
            HubCommand::SetVoters(count) => {
                context.set_voters((0..count).map(Address::<Voter>::new))
            }
        }
    }

    fn handle_timer(&mut self, _: &mut Context, _: Timer) {
        self.0 += 1;
    }
}

impl StepActor for Hub {
    type Vote = ();
    const VOTER_GROUPS: &[u16] = &[Voter::GROUP];

    fn handle_step(&mut self, _: &mut Context, votes: &mut Votes<'_, ()>) {
        self.0 += votes.count() as u64;
    }
}

/// Sends as many votes as its message says, as fast as the hub has room.
#[derive(Serialize, Deserialize)]
struct Voter {
    remaining_count: u64,
}

impl Actor for Voter {
    const GROUP: u16 = 2;
    type Message = u64;

    fn create(_: u64) -> Self {
        Self { remaining_count: 0 }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, &vote_count: &u64) {
        self.remaining_count = vote_count;
        context.set_paced_timer(0, Duration::ZERO);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        for _ in 0..self.remaining_count.min(1000) {
            context.send_empty_vote([HUB]).expect("a paced turn has room");
            self.remaining_count -= 1;
        }
        if self.remaining_count > 0 {
            context.set_paced_timer(0, Duration::ZERO);
        }
    }
}

/// Makes all sends of a command in one turn.
#[derive(Serialize, Deserialize)]
struct Source;

#[derive(Serialize, Deserialize)]
enum SourceCommand {
    Send { send_count: u64, recipient_count: u64 },
    Multicast(u64),
    Emit(u64),
}

impl Actor for Source {
    const GROUP: u16 = 3;
    type Message = SourceCommand;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &SourceCommand) {
        match *command {
            SourceCommand::Send { send_count, recipient_count } => {
                for key in (0..send_count).map(|index| index % recipient_count) {
                    context.send(Address::<Hub>::new(key), &HubCommand::Count).unwrap();
                }
            }
            SourceCommand::Multicast(count) => {
                context.multicast((0..count).map(Address::<Hub>::new), &HubCommand::Count).unwrap()
            }
            SourceCommand::Emit(count) => (0..count)
                .for_each(|index| context.emit(CLIENT_NAME, &index.to_le_bytes()[..]).unwrap()),
        }
    }
}

/// Sends `message` to each of `keys`, with every send in flight at once.
fn send_all<A: Actor>(client: &Client, keys: impl Iterator<Item = u64>, message: &A::Message) {
    let sends: Vec<_> =
        keys.map(|key| client.start_send(Address::<A>::new(key), message)).collect();
    sends.into_iter().for_each(|send| send.wait().unwrap());
}

/// Polls few hubs at a time, so that a slow run does not read more.
fn wait_for_counts(client: &Client, hub_count: u64, expected_count: u64) {
    let hubs: Vec<_> = (0..hub_count).map(Address::<Hub>::new).collect();
    for hubs in hubs.chunks(1000) {
        wait_until("the last hub has handled everything", || {
            client.read(hubs[hubs.len() - 1]).unwrap().filter(|hub| hub.0 >= expected_count)
        });
        let counts = wait_until("the hubs have handled everything", || {
            let states = client.read_many(hubs).unwrap().into_iter();
            let counts = states.map(|hub| Some(hub?.0).filter(|count| *count >= expected_count));
            counts.collect::<Option<Vec<_>>>()
        });
        assert_eq!(counts, vec![expected_count; hubs.len()]);
    }
}

fn fire_timers(client: &Client, count: u64) {
    client.send(HUB, &HubCommand::SetTimers(count as u32)).unwrap();
    wait_for_counts(client, 1, count);
}

fn collect_votes(client: &Client, voter_count: u64, step_count: u64) {
    client.send(HUB, &HubCommand::SetVoters(voter_count)).unwrap();
    send_all::<Voter>(client, 0..voter_count, &step_count);
    wait_for_counts(client, 1, voter_count * step_count);
}

fn multicast_to_new_actors(client: &Client, count: u64) {
    client.send(SOURCE, &SourceCommand::Multicast(count)).unwrap();
    wait_for_counts(client, count, 1);
}

fn send_to_many_actors(client: &Client, send_count: u64) {
    let command = SourceCommand::Send { send_count, recipient_count: RECIPIENT_COUNT };
    client.send(SOURCE, &command).unwrap();
    wait_for_counts(client, RECIPIENT_COUNT, send_count / RECIPIENT_COUNT);
}

fn send_to_hub(client: &Client, sender_count: u64, send_count: u64, should_park: bool) {
    let guard = should_park.then(|| HUB_LOCK.write());
    client.send(HUB, &HubCommand::Block).unwrap();
    let command = SourceCommand::Send { send_count, recipient_count: 1 };
    send_all::<Source>(client, 0..sender_count, &command);
    wait_until("the messages are parked", || {
        let nodes = client.get_status().unwrap().nodes.into_iter().flat_map(|node| node.status);
        let parked_bytes: u64 = nodes.flat_map(|node| node.shards).map(|it| it.parked_bytes).sum();
        (!should_park || parked_bytes >= sender_count * send_count).then_some(())
    });
    drop(guard);
    wait_for_counts(client, 1, sender_count * send_count);
}

fn acknowledge_outputs(client: &Client, count: u64) {
    client.send(SOURCE, &SourceCommand::Emit(count)).unwrap();
    for index in 0..count {
        let output = client.receive().unwrap();
        assert_eq!(output.payload[..], index.to_le_bytes());
        client.start_acknowledge(output.number).unwrap();
    }
}

fn pipeline_sends(client: &Client, count: u64) {
    let keys = (0..count).map(|index| index % RECIPIENT_COUNT);
    send_all::<Hub>(client, keys, &HubCommand::Count);
    wait_for_counts(client, RECIPIENT_COUNT, count / RECIPIENT_COUNT);
}

fn pipeline_requests(client: &Client, count: u64) {
    let requests: Vec<_> =
        (0..count).map(|_| client.start_request(HUB, HubCommand::Reply)).collect();
    for (index, request) in (0..).zip(requests) {
        assert_eq!(request.wait().unwrap(), index);
    }
}
