//! A voter whose type gains a step handler counts only its votes as votes.

use std::time::Duration;

use seqmail::testing::{TestCluster, read_faults, wait_until};
use seqmail::{Actor, ActorId, Address, App, Client, Context, Limits, StepActor, Votes};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const SENSOR: Address<Sensor> = Address::new(0);
const NEIGHBOR: Address<Sensor> = Address::new(1);
const CELL: Address<Cell> = Address::new(0);

#[derive(Serialize, Deserialize)]
enum Command {
    Ping,
    PingNeighbor,
    VoteForCell,
    VoteForNeighbor,
    SetVoters,
}

#[derive(Default, Serialize, Deserialize)]
struct Module<const GROUP: u16> {
    message_count: u64,
    step_count: u64,
}

type Sensor = Module<1>;
type Cell = Module<2>;

impl<const GROUP: u16> Actor for Module<GROUP> {
    const GROUP: u16 = GROUP;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        self.message_count += 1;
        match command {
            Command::Ping => {}
            Command::PingNeighbor => context.send(NEIGHBOR, &Command::Ping).unwrap(),
            Command::VoteForCell => context.send_empty_vote([CELL]).unwrap(),
            Command::VoteForNeighbor => context.send_empty_vote([NEIGHBOR]).unwrap(),
            Command::SetVoters => context.set_voters([SENSOR]),
        }
    }
}

impl<const GROUP: u16> StepActor for Module<GROUP> {
    const VOTER_GROUPS: &[u16] = &[Sensor::GROUP];
    type Vote = ();

    fn handle_step(&mut self, _: &mut Context, _: &mut Votes<'_, ()>) {
        self.step_count += 1;
    }
}

fn build_app() -> App {
    App::new("step-adoption", 1).register_step_actor::<Cell>()
}

fn wait_for_steps<const GROUP: u16>(client: &Client, address: Address<Module<GROUP>>, count: u64) {
    wait_until("the steps have run", || {
        assert_eq!(read_faults(client).next(), None);
        client.read(address).unwrap().filter(|module| module.step_count == count)
    });
}

fn ping_neighbor(client: &Client) {
    client.send(SENSOR, &Command::PingNeighbor).unwrap();
    wait_until("the ping is handled", || {
        client.read(NEIGHBOR).unwrap().filter(|neighbor| neighbor.message_count == 1)
    });
}

/// The sensor votes once, gains a step handler, and votes for the cell and its neighbor.
fn check_upgrade(client: &Client) {
    client.send(CELL, &Command::SetVoters).unwrap();
    client.send(SENSOR, &Command::VoteForCell).unwrap();
    wait_for_steps(client, CELL, 1);
    let directory = TempDir::new().unwrap();
    let checkpoint = client.write_checkpoint_and_stop(directory.path()).unwrap();
    let cluster = TestCluster::restore(build_app().register_step_actor::<Sensor>(), &checkpoint, 2);
    let client = cluster.connect("driver");
    client.send(NEIGHBOR, &Command::SetVoters).unwrap();
    client.send(SENSOR, &Command::VoteForCell).unwrap();
    client.send(SENSOR, &Command::VoteForNeighbor).unwrap();
    wait_for_steps(&client, CELL, 2);
    wait_for_steps(&client, NEIGHBOR, 1);
}

#[test]
fn messages_of_a_reclaimed_pair_are_not_counted_as_votes() {
    let mut cluster = TestCluster::prepare(build_app().register::<Sensor>(), Limits::default());
    cluster.timeouts.idle_pair = Duration::from_millis(100);
    cluster.start_all();
    Client::create_cluster(&cluster.file, Duration::from_secs(120)).unwrap();
    let client = cluster.connect("driver");
    ping_neighbor(&client);
    wait_until("the sensor has forgotten its pair", || {
        client.inspect(SENSOR).unwrap().filter(|report| report.recipients.is_empty())
    });
    check_upgrade(&client);
}

#[test]
fn messages_to_the_own_type_are_not_counted_as_votes() {
    let cluster = TestCluster::start(build_app().register::<Sensor>());
    let client = cluster.connect("driver");
    ping_neighbor(&client);
    check_upgrade(&client);
}
