//! The messages that follow an actor's start or its removal, in the same batch or a later one.

use std::collections::HashSet;

use seqmail::testing::{TestCluster, read_faults, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Batch, Client, Context, SendFailure, Start, StartError,
    StartPlan, StepActor, Topology, Votes,
};
use serde::{Deserialize, Serialize};

const KEYS: [u64; 3] = [0, 1, 2];
const RELAY: Address<Relay> = Address::new(0);

#[derive(Serialize, Deserialize)]
enum Command {
    Start(Start, Vec<u8>),
    StartWithSet(Start, HashSet<u8>),
    Remove,
    Forward,
    Count,
    /// One turn's sends reach their recipient together.
    Relay(Address<Cell>, Vec<Command>),
}

#[derive(Default, Serialize, Deserialize)]
struct Cell {
    recipients: Vec<Address<Cell>>,
    start_count: u64,
    message_count: u64,
}

impl Actor for Cell {
    const GROUP: u16 = 1;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        match command {
            Command::Start(start, _) | Command::StartWithSet(start, _) => {
                self.start_count += 1;
                self.recipients = start.iter_recipients().collect();
                context.start_steps::<Self>(start, Some(&())).unwrap();
            }
            Command::Remove => context.remove_actor(),
            Command::Forward => context.send(RELAY, &Command::Count).unwrap(),
            Command::Count => self.message_count += 1,
            Command::Relay(..) => unreachable!(),
        }
    }

    fn handle_batch(&mut self, context: &mut Context, batch: &mut Batch<'_, Command>) {
        batch.for_each(|(sender, command)| self.handle(context, sender, &command));
    }
}

impl StepActor for Cell {
    type Vote = ();

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, ()>) {
        context.send_vote(self.recipients.iter().copied(), &()).unwrap();
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Relay {
    message_count: u64,
}

impl Actor for Relay {
    const GROUP: u16 = 2;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        match command {
            Command::Relay(cell, commands) => {
                commands.iter().for_each(|command| context.send(*cell, command).unwrap());
            }
            _ => self.message_count += 1,
        }
    }
}

fn build_app() -> App {
    App::new("repeated-starts", 1).register_step_actor::<Cell>().register::<Relay>()
}

fn build_ring() -> Topology {
    Topology::from_edges(KEYS.map(|key| (key, (key + 1) % 3))).unwrap()
}

fn start_ring(client: &Client, parameter_bytes: usize) -> Result<(), StartError> {
    let build_message = |_, start| Command::Start(start, vec![0; parameter_bytes]);
    client.start_model::<Cell, _>(&StartPlan::new::<Cell>(&build_ring()), build_message)
}

fn wait_for_messages(client: &Client, app: &App) {
    wait_until("every message is handled", || {
        assert_eq!(read_faults(client).count(), 0);
        client.measure_backlog(app).unwrap().messages.is_empty().then_some(())
    });
}

#[test]
fn equal_start_has_no_effect_in_the_same_batch_or_after_a_restart() {
    let (app, topology) = (build_app(), build_ring());
    let mut cluster = TestCluster::start(app.clone());
    let client = cluster.connect("driver");
    client.control_steps(&app).set_step_limit(5).unwrap();
    let plan = StartPlan::new::<Cell>(&topology);
    let (_, start) = plan.prepare_starts(&client).unwrap().next().unwrap();
    let build_start = || Command::Start(start.clone(), vec![0; 8]);
    let commands =
        vec![Command::Count, build_start(), Command::Count, build_start(), Command::Count];
    client.send(RELAY, &Command::Relay(Address::new(0), commands)).unwrap();
    start_ring(&client, 8).unwrap();
    client.control_steps(&app).run_to_step(5).unwrap();
    cluster.stop_all();
    cluster.start_all();
    start_ring(&client, 8).unwrap();
    wait_for_messages(&client, &app);
    for key in KEYS {
        let cell = client.read(Address::<Cell>::new(key)).unwrap().unwrap();
        assert_eq!((cell.start_count, cell.message_count), (1, if key == 0 { 3 } else { 0 }));
    }
}

#[test]
fn equal_start_with_a_hash_set_has_no_effect() {
    let (app, topology) = (build_app(), build_ring());
    let cluster = TestCluster::start(app.clone());
    let client = cluster.connect("driver");
    client.control_steps(&app).set_step_limit(0).unwrap();
    for _ in 0..2 {
        let build_message = |_, start| Command::StartWithSet(start, (0..100).collect());
        client.start_model::<Cell, _>(&StartPlan::new::<Cell>(&topology), build_message).unwrap();
    }
    wait_until("every message is handled", || {
        assert!(read_faults(&client).count() == 0, "an equal start has suspended an actor");
        client.measure_backlog(&app).unwrap().messages.is_empty().then_some(())
    });
}

#[test]
fn failed_start_leaves_no_unseen_refusal() {
    let cluster = TestCluster::start(build_app());
    let client = cluster.connect("driver");
    let result = start_ring(&client, 17 << 20);
    assert!(matches!(result, Err(StartError::Send(SendFailure::Refused(_)))), "{result:?}");
    start_ring(&client, 8).unwrap();
}

#[test]
fn batch_ends_with_the_removal_of_its_actor() {
    let app = build_app();
    let cluster = TestCluster::start(app.clone());
    let client = cluster.connect("driver");
    let commands = vec![Command::Forward, Command::Remove, Command::Forward, Command::Forward];
    client.send(RELAY, &Command::Relay(Address::new(0), commands)).unwrap();
    wait_for_messages(&client, &app);
    assert_eq!(client.read(RELAY).unwrap().unwrap().message_count, 1);
}
