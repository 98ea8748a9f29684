//! The actor API, on in-process nodes.

use std::sync::RwLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use seqmail::testing::{TestCluster, read_faults, wait_until};
use seqmail::{
    Actor, ActorFault, ActorId, Address, App, Batch, Client, CodecError, Context, Limits, Payload,
    SendError, State, Timer,
};
use serde::{Deserialize, Serialize};

/// Records its raw messages, and replies with their count to the client's empty message.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Recorder(Vec<(ActorId, Vec<u8>)>);

impl Actor for Recorder {
    const GROUP: u16 = 1;
    type Message = [u8];

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, sender: ActorId, message: &[u8]) {
        match message {
            [] => context.send_to(sender, &self.0.len()).unwrap(),
            _ => self.0.push((sender, message.to_vec())),
        }
    }
}

/// Executes typed commands. Each test that uses a static below is its only user.
#[derive(Default, Serialize, Deserialize)]
struct Script {
    log: Vec<u32>,
    dynamic_values: Vec<Untagged>,
}

#[derive(Serialize, Deserialize)]
enum Step {
    Log(u32),
    Multicast(Vec<Address<Recorder>>, Vec<u8>),
    SendToUnknownGroup,
    SendTooLarge,
    SetTimer(u32, SystemTime),
    CancelTimer(u32),
    LogAndPanicIfBroken(u32),
    Block,
    StoreUntagged,
    Flood(Address<Script>),
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged {
    Number(u32),
}

static IS_BROKEN: AtomicBool = AtomicBool::new(true);
static BLOCK_GATE: RwLock<()> = RwLock::new(());
static BLOCKED_COUNT: AtomicUsize = AtomicUsize::new(0);

const CLIENT: &str = "test";
const SCRIPT: Address<Script> = Address::new(1);

impl Actor for Script {
    const GROUP: u16 = 2;
    type Message = Step;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, sender: ActorId, step: &Step) {
        match step {
            Step::Log(value) => self.log.push(*value),
            Step::Multicast(recipients, payload) => {
                context.multicast(recipients.iter().copied(), payload).unwrap();
            }
            Step::SendToUnknownGroup => {
                let error = context.send_to(ActorId { group: 99, key: 0 }, &()).unwrap_err();
                context.send_to(sender, &error).unwrap();
            }
            Step::SendTooLarge => {
                let recipients = [1, 2].map(Address::<Recorder>::new);
                let refusals = context.multicast(recipients, &vec![0; 17 << 20]).unwrap_err();
                context.send_to(sender, &refusals.0).unwrap();
            }
            Step::SetTimer(id, due) => context.set_timer_at(*id, *due),
            Step::CancelTimer(id) => context.cancel_timer(*id),
            Step::LogAndPanicIfBroken(value) => {
                self.log.push(*value);
                context.emit(CLIENT, value).unwrap();
                assert!(!IS_BROKEN.load(SeqCst), "planted failure");
            }
            Step::Block => {
                BLOCKED_COUNT.fetch_add(1, SeqCst);
                drop(BLOCK_GATE.read());
            }
            Step::StoreUntagged => self.dynamic_values.push(Untagged::Number(1)),
            Step::Flood(recipient) => {
                let results = (0..).map(|value| context.send(*recipient, &Step::Log(value)));
                let refusal = results.enumerate().find_map(|(i, result)| Some((i, result.err()?)));
                context.set_timer(refusal.unwrap().0 as u32, Duration::ZERO);
            }
        }
    }

    fn handle_timer(&mut self, context: &mut Context, timer: Timer) {
        assert!(timer.due <= SystemTime::now());
        if context.emit(CLIENT, &timer.id).is_err() {
            context.set_timer(timer.id, Duration::from_millis(10));
        }
    }
}

/// Takes at most three messages a turn. Its hand-written state is the batches, each ended by 0.
struct Batcher(Vec<u8>);

impl State for Batcher {
    fn save(&self, buffer: &mut Vec<u8>) -> Result<(), CodecError> {
        buffer.extend_from_slice(&self.0);
        Ok(())
    }

    fn load(bytes: &[u8]) -> Result<Self, CodecError> {
        Ok(Self(bytes.to_vec()))
    }
}

impl Actor for Batcher {
    const GROUP: u16 = 3;
    type Message = u8;

    fn create(_: u64) -> Self {
        Self(Vec::new())
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, _: &u8) {
        unreachable!("handle_batch takes every message");
    }

    fn handle_batch(&mut self, _: &mut Context, batch: &mut Batch<'_, u8>) {
        self.0.extend(batch.take(3).map(|(_, value)| value).chain([0]));
    }
}

fn build_app() -> App {
    App::new("actors", 1).register::<Recorder>().register::<Script>().register::<Batcher>()
}

fn start_cluster() -> (TestCluster, Client) {
    let cluster = TestCluster::start(build_app());
    let client = cluster.connect(CLIENT);
    (cluster, client)
}

#[track_caller]
fn wait_for_state<A: Actor>(client: &Client, address: Address<A>, check: impl Fn(&A) -> bool) -> A {
    wait_until("the state is as expected", || client.read(address).unwrap().filter(&check))
}

/// Returns the error of the suspended actor.
#[track_caller]
fn wait_for_suspension(client: &Client, address: Address<Script>) -> String {
    wait_until("the actor is suspended", || {
        read_faults(client).find_map(|fault| match fault {
            ActorFault::Suspended { actor, error } if actor == address.into() => Some(error),
            _ => None,
        })
    })
}

fn receive_value<T: for<'a> Payload<Decoded<'a> = T>>(client: &Client) -> T {
    let message = client.receive().unwrap();
    client.acknowledge(message.number).unwrap();
    message.decode::<T>().unwrap()
}

#[test]
fn typed_messages_are_handled_once_and_in_order() {
    let (_cluster, client) = start_cluster();
    let sends: Vec<_> =
        (0..2000).map(|value| client.start_send(SCRIPT, &Step::Log(value))).collect();
    sends.iter().for_each(|send| send.wait().unwrap());
    let script = wait_for_state(&client, SCRIPT, |script| script.log.len() >= 2000);
    assert_eq!(script.log, Vec::from_iter(0..2000));
}

#[test]
fn raw_messages_arrive_unchanged_and_get_a_reply() {
    let (_cluster, client) = start_cluster();
    let recorder = Address::<Recorder>::new(u64::MAX);
    let payloads = [vec![0], Vec::from_iter((0..=255).cycle().take(100_000))];
    payloads.iter().for_each(|payload| client.send(recorder, payload).unwrap());
    client.send(recorder, &[]).unwrap();
    assert_eq!(client.receive().unwrap().decode::<usize>(), Ok(2));
    let expected = Recorder(payloads.map(|payload| (ActorId::for_client(CLIENT), payload)).into());
    assert_eq!(client.read(recorder).unwrap(), Some(expected));
}

#[test]
fn a_multicast_reaches_each_recipient_once() {
    let (_cluster, client) = start_cluster();
    let recipients: Vec<_> = (0..100).map(Address::new).collect();
    for payload in [b"first", b"other"] {
        client.send(SCRIPT, &Step::Multicast(recipients.clone(), payload.into())).unwrap();
    }
    let expected =
        Recorder(vec![(SCRIPT.into(), b"first".into()), (SCRIPT.into(), b"other".into())]);
    for recipient in recipients {
        assert_eq!(wait_for_state(&client, recipient, |actor| actor.0.len() >= 2), expected);
    }
    assert_eq!(client.read(Address::<Recorder>::new(100)).unwrap(), None);
}

#[test]
fn timers_and_state_survive_a_restart_of_every_node() {
    let (mut cluster, client) = start_cluster();
    let due = SystemTime::now() + Duration::from_secs(2);
    let distant = due + Duration::from_secs(3600);
    let steps = [
        Step::Log(7),
        Step::SetTimer(1, distant),
        Step::SetTimer(2, distant),
        Step::SetTimer(3, distant),
        Step::CancelTimer(2),
        Step::SetTimer(3, due),
        Step::Log(8),
    ];
    steps.iter().for_each(|step| client.send(SCRIPT, step).unwrap());
    wait_for_state(&client, SCRIPT, |script| script.log == [7, 8]);
    cluster.stop_all();
    cluster.start_all();
    assert_eq!(receive_value::<u32>(&client), 3);
    // Timer 3 must not fire again, and the overdue timer 1 must come next.
    client.send(SCRIPT, &Step::SetTimer(1, SystemTime::UNIX_EPOCH)).unwrap();
    assert_eq!(receive_value::<u32>(&client), 1);
    assert_eq!(client.read(SCRIPT).unwrap().unwrap().log, [7, 8]);
}

#[test]
fn messages_that_a_batch_leaves_come_in_the_next_turn() {
    let (_cluster, client) = start_cluster();
    let batcher = Address::<Batcher>::new(0);
    let sends: Vec<_> = (1..=255).map(|value| client.start_send(batcher, &value)).collect();
    sends.iter().for_each(|send| send.wait().unwrap());
    let Batcher(bytes) = wait_for_state(&client, batcher, |actor| actor.0.contains(&255));
    let batches: Vec<_> = bytes.split(|value| *value == 0).collect();
    assert_eq!(batches.concat(), Vec::from_iter(1..=255));
    assert!(batches.iter().all(|batch| batch.len() <= 3));
}

#[test]
fn a_refusal_names_its_cause_for_each_recipient() {
    let (_cluster, client) = start_cluster();
    client.send(SCRIPT, &Step::SendToUnknownGroup).unwrap();
    assert_eq!(receive_value::<SendError>(&client), SendError::UnknownGroup(99));
    client.send(SCRIPT, &Step::SendTooLarge).unwrap();
    let expected = [1, 2].map(|key| (ActorId { group: 1, key }, SendError::TooLarge(17 << 20)));
    assert_eq!(receive_value::<Vec<(ActorId, SendError)>>(&client), expected);
}

#[test]
fn a_full_outbox_refuses_a_send_and_delivers_the_earlier_ones() {
    let limits = Limits { shard_outbox_bytes: 64 << 10, ..Limits::default() };
    let cluster = TestCluster::start_with_limits(build_app(), limits);
    let client = cluster.connect(CLIENT);
    let recipient = Address::new(2);
    client.send(SCRIPT, &Step::Flood(recipient)).unwrap();
    let accepted_count = receive_value::<u32>(&client);
    let script =
        wait_for_state(&client, recipient, |actor| actor.log.len() as u32 >= accepted_count);
    assert!(accepted_count > 0);
    assert_eq!(script.log, Vec::from_iter(0..accepted_count));
    let counts = client.get_pair_counts(SCRIPT).unwrap();
    // The one other send is the reply to the client.
    assert_eq!(counts.accepted_total, u64::from(accepted_count) + 1, "{counts:?}");
}

#[test]
fn a_panic_rolls_back_and_suspends_until_resumed() {
    let (_cluster, client) = start_cluster();
    for step in [Step::Log(1), Step::LogAndPanicIfBroken(2), Step::Log(3)] {
        client.send(SCRIPT, &step).unwrap();
    }
    assert_eq!(wait_for_suspension(&client, SCRIPT), "the handler panicked: planted failure");
    assert_eq!(client.read(SCRIPT).unwrap().unwrap().log, [1]);

    IS_BROKEN.store(false, SeqCst);
    client.resume(SCRIPT).unwrap();
    assert_eq!(wait_for_state(&client, SCRIPT, |script| script.log.contains(&3)).log, [1, 2, 3]);
    // The failed attempts emitted nothing.
    client.send(SCRIPT, &Step::SetTimer(4, SystemTime::UNIX_EPOCH)).unwrap();
    assert_eq!([receive_value::<u32>(&client), receive_value::<u32>(&client)], [2, 4]);
}

#[test]
fn a_message_that_does_not_decode_suspends_its_recipient() {
    let (_cluster, client) = start_cluster();
    client.start_send_to(SCRIPT.into(), &(Step::Log(1), 0_u8)).wait().unwrap();
    let expected = format!(
        "invalid message from {}: cannot decode integration::actors::Step: 1 of 3 bytes are left over",
        ActorId::for_client(CLIENT)
    );
    assert_eq!(wait_for_suspension(&client, SCRIPT), expected);
}

#[test]
fn a_state_that_would_not_load_is_never_committed() {
    let (_cluster, client) = start_cluster();
    client.send(SCRIPT, &Step::Log(1)).unwrap();
    wait_for_state(&client, SCRIPT, |script| script.log == [1]);
    client.send(SCRIPT, &Step::StoreUntagged).unwrap();
    let error = wait_for_suspension(&client, SCRIPT);
    assert!(error.contains("would not load again") && error.contains("untagged"), "{error}");
    assert_eq!(client.read(SCRIPT).unwrap().unwrap().log, [1]);
}

#[test]
fn blocked_handlers_delay_neither_other_actors_nor_a_stop() {
    let (mut cluster, client) = start_cluster();
    let gate = BLOCK_GATE.write().unwrap();
    // More than there are shards or, on most machines, cores.
    let blocked: Vec<_> = (0..100).map(Address::<Script>::new).collect();
    for address in &blocked {
        client.send(*address, &Step::Block).unwrap();
        client.send(*address, &Step::Log(1)).unwrap();
    }
    wait_until("every handler blocks", || (BLOCKED_COUNT.load(SeqCst) >= 100).then_some(()));
    for recorder in (0..100).map(Address::<Recorder>::new) {
        client.send(recorder, &[]).unwrap();
        assert_eq!(client.receive().unwrap().decode::<usize>(), Ok(0));
    }

    cluster.stop_all();
    cluster.start_all();
    drop(gate);
    for address in blocked {
        assert_eq!(wait_for_state(&client, address, |script| !script.log.is_empty()).log, [1]);
    }
}

#[test]
#[should_panic(expected = "Script and Script both have group 2")]
fn a_duplicate_group_is_rejected() {
    let _ = build_app().register::<Script>();
}
