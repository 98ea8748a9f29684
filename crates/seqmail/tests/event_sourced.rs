//! Event-sourced values through failures, checkpoints and changed functions, on in-process nodes.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use seqmail::testing::{TIMEOUT, TestCluster, read_faults, wait_until};
use seqmail::{
    Actor, ActorFault, ActorId, Address, App, Client, Context, EventFunction, EventSourced, Limits,
};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const ACTOR_COUNT: u64 = 24;
const LENGTH: usize = 4096;

/// `VERSION` stands for an edit of the function, or for another machine's library.
struct Mix<const VERSION: u32>;

impl<const VERSION: u32> EventFunction for Mix<VERSION> {
    type Element = u32;
    type Event = u32;

    fn apply_event(value: &mut [u32], event: &u32) {
        for (index, element) in (VERSION..).zip(value) {
            *element = element.wrapping_mul(31).wrapping_add(event ^ index);
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Model<const VERSION: u32> {
    weights: EventSourced<Mix<VERSION>>,
    /// The handler draws them, so no replay of the handler would give the same.
    events: Vec<u32>,
}

impl<const VERSION: u32> Actor for Model<VERSION> {
    const GROUP: u16 = 1;
    const NAME: Option<&str> = Some("Model");
    /// Whether the turn panics after its event.
    type Message = bool;

    fn create(_: u64) -> Self {
        Self { weights: EventSourced::new(vec![0; LENGTH]), events: Vec::new() }
    }

    fn handle(&mut self, context: &mut Context, sender: ActorId, may_panic: &bool) {
        let event = fastrand::u32(..);
        self.weights.apply(&event);
        self.events.push(event);
        if *may_panic && self.events.len().is_multiple_of(2) && should_panic(context.get_key()) {
            std::panic::resume_unwind(Box::new("an injected panic"));
        }
        context.send_to(sender, &()).unwrap();
    }
}

/// True once for each key.
fn should_panic(key: u64) -> bool {
    static KEY_BITS: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
    KEY_BITS.fetch_or(1 << key, std::sync::atomic::Ordering::Relaxed) & 1 << key == 0
}

fn build_app<const VERSION: u32>() -> App {
    App::new("event-sourced", 1).register::<Model<VERSION>>()
}

fn list_addresses<const VERSION: u32>() -> Vec<Address<Model<VERSION>>> {
    (0..ACTOR_COUNT).map(Address::new).collect()
}

/// Gives every actor one event, and waits for the commits.
fn run_round(client: &Client, may_panic: bool) {
    for address in list_addresses::<0>() {
        client.send(address, &may_panic).unwrap();
    }
    for _ in 0..ACTOR_COUNT {
        client.acknowledge(client.receive().unwrap().number).unwrap();
    }
}

/// Counts the actors whose saved states another version of the function does not load.
fn count_logging_actors(client: &Client) -> usize {
    let states = client.read_saved_states(list_addresses::<0>().into_iter().map(ActorId::from));
    let states = states.unwrap().into_iter().flatten();
    states.filter(|state| seqmail::load_state::<Model<9>>(state).is_err()).count()
}

/// Returns the number of rounds.
fn run_until_most_actors_log(client: &Client) -> usize {
    let mut round_count = 0;
    wait_until("most actors have logged events", || {
        run_round(client, false);
        round_count += 1;
        (count_logging_actors(client) > ACTOR_COUNT as usize * 3 / 4).then_some(round_count)
    })
}

#[track_caller]
fn assert_values_follow_events<const VERSION: u32>(client: &Client, event_count: usize) {
    for model in client.read_many(&list_addresses::<VERSION>()).unwrap() {
        let (model, mut expected) = (model.unwrap(), vec![0; LENGTH]);
        model.events.iter().for_each(|event| Mix::<0>::apply_event(&mut expected, event));
        assert_eq!(model.events.len(), event_count);
        assert!(*model.weights == expected);
    }
}

#[test]
fn values_survive_a_rollback_a_crash_a_wipe_and_a_restart_of_all_nodes() {
    let mut cluster = TestCluster::start(build_app::<0>());
    let client = cluster.connect("test");
    let mut event_count = run_until_most_actors_log(&client) + 2;
    (0..2).for_each(|_| run_round(&client, true));
    for is_wiped in [false, true] {
        cluster.stop_node(0);
        if is_wiped {
            cluster.wipe_node(0);
        }
        event_count += run_until_most_actors_log(&client);
        cluster.start_node(0);
        client.wait_until_redundant().unwrap();
        event_count += run_until_most_actors_log(&client);
    }
    cluster.stop_all();
    cluster.start_all();
    event_count += run_until_most_actors_log(&client);
    assert_values_follow_events::<0>(&client, event_count);
}

#[test]
fn a_replica_with_other_results_makes_every_node_record_bytes() {
    let mut cluster = TestCluster::prepare(build_app::<0>(), Limits::default());
    (0..2).for_each(|index| cluster.start_node(index));
    cluster.app = build_app::<1>();
    cluster.start_node(2);
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    let client = cluster.connect("test");
    client.wait_until_redundant().unwrap();
    for _ in 0..30 {
        run_round(&client, false);
        assert_eq!(count_logging_actors(&client), 0);
    }
    cluster.stop_node(0);
    run_round(&client, false);
}

#[test]
fn idle_actors_move_to_a_restarted_node_with_other_results() {
    let mut cluster = TestCluster::start(build_app::<0>());
    let client = cluster.connect("test");
    client.wait_until_redundant().unwrap();
    let event_count = run_until_most_actors_log(&client);
    cluster.stop_node(2);
    cluster.app = build_app::<1>();
    cluster.start_node(2);
    wait_until("the node has its shards again", || {
        let table = client.get_status().unwrap().table?;
        let is_restarted = table.members.values().any(|member| member.join_version > 1);
        (is_restarted && table.assignments.iter().all(|it| it.primary == Some(it.home)))
            .then_some(())
    });
    client.wait_until_redundant().unwrap();
    assert_eq!(count_logging_actors(&client), 0);
    assert_values_follow_events::<0>(&client, event_count);
    run_round(&client, false);
}

#[test]
fn a_client_with_other_results_reads_the_values_of_the_nodes() {
    let cluster = TestCluster::start(build_app::<0>());
    let client = cluster.connect("test");
    let event_count = run_until_most_actors_log(&client);
    assert_values_follow_events::<1>(&client, event_count);
}

#[test]
fn plain_states_load_with_another_function_also_beside_a_stopped_node() {
    let mut cluster = TestCluster::start(build_app::<0>());
    let client = cluster.connect("test");
    run_until_most_actors_log(&client);
    let actors = Vec::from_iter((0..=ACTOR_COUNT).map(|key| ActorId { group: 1, key }));
    for should_stop_node in [false, true] {
        if should_stop_node {
            cluster.stop_node(0);
        }
        let mut states = client.read_plain_states(&actors).unwrap();
        assert_eq!(states.pop(), Some(None));
        for (state, model) in states.iter().zip(client.read_many(&list_addresses::<0>()).unwrap()) {
            let (loaded, _) = seqmail::load_state::<Model<9>>(state.as_ref().unwrap()).unwrap();
            assert!(*loaded.weights == *model.unwrap().weights);
        }
    }
}

#[test]
fn a_mismatch_reaches_the_nodes_whose_own_replicas_agree() {
    const NODE_COUNT: usize = 12;
    let mut cluster = TestCluster::prepare_nodes(build_app::<1>(), Limits::default(), NODE_COUNT);
    cluster.start_node(0);
    cluster.app = build_app::<0>();
    (1..NODE_COUNT).for_each(|index| cluster.start_node(index));
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    let client = cluster.connect("test");
    client.wait_until_redundant().unwrap();
    // A node that trusts the function logs events after 5 rounds, and again after each snapshot.
    let mut plain_round_count = 0;
    wait_until("no actor has logged an event for 20 rounds", || {
        run_round(&client, false);
        plain_round_count =
            if count_logging_actors(&client) == 0 { plain_round_count + 1 } else { 0 };
        (plain_round_count == 20).then_some(())
    });
}

#[test]
fn an_edited_function_suspends_logging_actors_but_loads_a_checkpoint() {
    let mut cluster = TestCluster::start(build_app::<0>());
    let (client, directory) = (cluster.connect("test"), TempDir::new().unwrap());
    let event_count = run_until_most_actors_log(&client);
    let checkpoint = client.write_checkpoint(directory.path()).unwrap();
    let restored = TestCluster::restore(build_app::<1>(), &checkpoint, 4);
    assert_values_follow_events::<1>(&restored.connect("test"), event_count);
    drop(restored);

    let is_logging = |address: &Address<Model<1>>| {
        let state = client.read_saved_states([(*address).into()]).unwrap().remove(0).unwrap();
        seqmail::load_state::<Model<1>>(&state).is_err()
    };
    let actor = list_addresses::<1>().into_iter().find(is_logging).unwrap();
    cluster.stop_all();
    cluster.app = build_app::<1>();
    cluster.start_all();
    client.send(actor, &false).unwrap();
    let error = wait_until("the actor is suspended", || {
        read_faults(&client).find_map(|fault| match fault {
            ActorFault::Suspended { error, .. } => Some(error),
            _ => None,
        })
    });
    assert!(error.contains("The snapshot and the events are intact"), "{error}");

    // A checkpoint keeps the events that its nodes cannot replay, and they do not block a stop.
    client.write_checkpoint(directory.path()).unwrap();
    let checkpoint = client.write_checkpoint_and_stop(directory.path()).unwrap();
    let restored = TestCluster::restore(build_app::<0>(), &checkpoint, 3);
    let (client, actor) =
        (restored.connect("test"), Address::<Model<0>>::new(ActorId::from(actor).key));
    let model = wait_until("the actor has handled its message", || {
        client.read(actor).unwrap().filter(|model| model.events.len() == event_count + 1)
    });
    let mut expected = vec![0; LENGTH];
    model.events.iter().for_each(|event| Mix::<0>::apply_event(&mut expected, event));
    assert!(*model.weights == expected);
}

/// Hidden input of [`AddIncrement`], by the actor's key. Each test has its own key.
static INCREMENTS: [AtomicU32; 7] = [const { AtomicU32::new(1) }; 7];
static IS_TURN_BLOCKED: [AtomicBool; 7] = [const { AtomicBool::new(false) }; 7];
/// The increment of the last call, also in a replay.
static LAST_INCREMENTS: [AtomicU32; 7] = [const { AtomicU32::new(0) }; 7];
static PANIC_COUNT: AtomicU32 = AtomicU32::new(0);

thread_local! {
    /// Gives only this thread another increment.
    static IS_PROBING: Cell<bool> = const { Cell::new(false) };
}

/// Blocks the next replay of `BLOCKED_REPLAY_KEY` outside a turn, until `IS_TURN_BLOCKED` is reset.
static SHOULD_BLOCK_REPLAY: AtomicBool = AtomicBool::new(false);
const BLOCKED_REPLAY_KEY: usize = 6;

struct AddIncrement;

impl EventFunction for AddIncrement {
    type Element = u32;
    type Event = usize;

    fn apply_event(value: &mut [u32], key: &usize) {
        let should_block = *key == BLOCKED_REPLAY_KEY
            && std::thread::current().name() == Some("seqmail-states")
            && SHOULD_BLOCK_REPLAY.swap(false, Ordering::SeqCst);
        while should_block && IS_TURN_BLOCKED[*key].load(Ordering::SeqCst) {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        let increment = INCREMENTS[*key].load(Ordering::SeqCst) + u32::from(IS_PROBING.get());
        LAST_INCREMENTS[*key].store(increment, Ordering::SeqCst);
        value.iter_mut().for_each(|element| *element += increment);
    }
}

#[derive(Serialize, Deserialize)]
enum Action {
    Apply,
    Block,
    Panic,
}

#[derive(Serialize, Deserialize)]
struct Accumulator(EventSourced<AddIncrement>);

impl Actor for Accumulator {
    const GROUP: u16 = 1;
    type Message = Action;

    fn create(_: u64) -> Self {
        Self(EventSourced::new(vec![0; LENGTH]))
    }

    fn handle(&mut self, context: &mut Context, sender: ActorId, action: &Action) {
        let key = context.get_key() as usize;
        match action {
            Action::Apply => self.0.apply(&key),
            Action::Block => {
                IS_TURN_BLOCKED[key].store(true, Ordering::SeqCst);
                wait_until("the test unblocks the turn", || {
                    (!IS_TURN_BLOCKED[key].load(Ordering::SeqCst)).then_some(())
                });
            }
            Action::Panic => {
                PANIC_COUNT.fetch_add(1, Ordering::SeqCst);
                std::panic::resume_unwind(Box::new("an injected panic"))
            }
        }
        context.send_to(sender, &()).unwrap();
    }
}

fn build_accumulator_app() -> App {
    App::new("accumulator", 1).register::<Accumulator>()
}

fn has_logged_events(client: &Client, key: usize) -> bool {
    let actor = Address::<Accumulator>::new(key as u64).into();
    let state = client.read_saved_states([actor]).unwrap().remove(0).unwrap();
    IS_PROBING.set(true);
    let result = seqmail::load_state::<Accumulator>(&state);
    IS_PROBING.set(false);
    result.is_err()
}

/// Returns the value of the accumulator `key`, which has logged events.
fn apply_until_logged(client: &Client, key: usize) -> u32 {
    let mut event_count = 0;
    wait_until("the actor has logged events", || {
        client.send(Address::<Accumulator>::new(key as u64), &Action::Apply).unwrap();
        client.acknowledge(client.receive().unwrap().number).unwrap();
        event_count += 1;
        has_logged_events(client, key).then_some(event_count)
    })
}

/// Like `apply_until_logged`, and leaves the actor in a blocked turn.
fn block_logging_actor(client: &Client, key: usize) -> u32 {
    let event_count = apply_until_logged(client, key);
    client.send(Address::<Accumulator>::new(key as u64), &Action::Block).unwrap();
    wait_until("the turn blocks", || IS_TURN_BLOCKED[key].load(Ordering::SeqCst).then_some(()));
    event_count
}

#[test]
fn a_blocked_turn_with_irreproducible_events_refuses_the_stop_and_keeps_the_value() {
    let cluster = TestCluster::start(build_accumulator_app());
    let (client, directory) = (cluster.connect("test"), TempDir::new().unwrap());
    let expected = block_logging_actor(&client, 0);
    INCREMENTS[0].store(2, Ordering::SeqCst);
    let result = client.write_checkpoint_and_stop(directory.path());
    IS_TURN_BLOCKED[0].store(false, Ordering::SeqCst);
    let message = result.map(drop).unwrap_err().to_string();
    assert!(message.contains("a stop would lose"), "{message}");

    let checkpoint = client.write_checkpoint_and_stop(directory.path()).unwrap();
    let restored = TestCluster::restore(build_accumulator_app(), &checkpoint, 3);
    let actor = restored.connect("test").read(Address::<Accumulator>::new(0)).unwrap();
    assert_eq!(actor.unwrap().0[0], expected);
}

#[test]
fn a_blocked_turn_with_reproducible_events_allows_the_stop() {
    let cluster = TestCluster::start(build_accumulator_app());
    let (client, directory) = (cluster.connect("test"), TempDir::new().unwrap());
    block_logging_actor(&client, 1);
    let result = client.write_checkpoint_and_stop(directory.path());
    IS_TURN_BLOCKED[1].store(false, Ordering::SeqCst);
    result.unwrap();
}

#[test]
fn a_turn_that_ends_during_a_stop_keeps_a_value_that_no_load_reproduces() {
    let cluster = TestCluster::start(build_accumulator_app());
    let (client, directory) = (cluster.connect("test"), TempDir::new().unwrap());
    let (expected, address) = (block_logging_actor(&client, 2), Address::<Accumulator>::new(2));
    client.write_checkpoint_and_stop(directory.path()).unwrap();
    INCREMENTS[2].store(2, Ordering::SeqCst);
    IS_TURN_BLOCKED[2].store(false, Ordering::SeqCst);
    // The turn has ended, and the node has had the time of a checkpoint to commit it wrongly.
    let counts = client.get_pair_counts(address).unwrap();
    client.write_checkpoint(directory.path()).unwrap();
    assert_eq!(client.get_pair_counts(address).unwrap(), counts);
    client.continue_run().unwrap();
    client.receive().unwrap();
    client.write_checkpoint_and_stop(directory.path()).unwrap();
    assert_eq!(client.read(address).unwrap().unwrap().0[0], expected);
}

#[test]
fn a_drain_moves_a_shard_only_after_its_states_with_events_are_saved_again() {
    let mut cluster = TestCluster::prepare_nodes(build_accumulator_app(), Limits::default(), 4);
    cluster.start_all();
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    let (client, actor) = (cluster.connect("test"), Address::<Accumulator>::new(3).into());
    client.wait_until_redundant().unwrap();
    let expected = block_logging_actor(&client, 3);
    // Only the blocked turn has the value now.
    INCREMENTS[3].store(7, Ordering::SeqCst);
    let fetch_table = || client.get_status().unwrap().table.unwrap();
    let index = fetch_table().shard_map.get_shard(actor).to_index();
    let [primary, backup, ..] = fetch_table().assignments[index].list_roles();
    let backup_address = fetch_table().members[&backup.unwrap()].address.clone();
    let backup_index = cluster.file.get_addresses().iter().position(|it| *it == backup_address);
    let version = fetch_table().version;
    cluster.stop_node(backup_index.unwrap());
    cluster.start_node(backup_index.unwrap());
    wait_until("the backup has rejoined, and the shard is pinned", || {
        let table = fetch_table();
        let has_rejoined = table.members[&backup.unwrap()].join_version > version;
        let is_up = table.members.values().all(|member| member.is_up);
        (has_rejoined && is_up && table.assignments[index].is_pinned()).then_some(())
    });
    wait_until("the primary has tried to convert the state", || {
        (LAST_INCREMENTS[3].load(Ordering::SeqCst) == 7).then_some(())
    });
    let pins = wait_until("the status names a pin", || {
        Some(client.get_status().unwrap().describe_pins()).filter(|pins| !pins.is_empty())
    });
    assert!(matches!(&pins[..], [pin] if pin.contains(&format!("actor {actor} "))), "{pins:?}");
    std::thread::scope(|scope| {
        let drain = scope.spawn(|| client.drain(primary.unwrap()));
        let table = wait_until("the node's other shards have left it", || {
            let table = fetch_table();
            let mut entries = table.iter_assignments().filter(|it| it.0.to_index() != index);
            let has_role = entries.any(|(_, it)| it.list_roles().contains(&primary));
            drop(entries);
            (!has_role || drain.is_finished()).then_some(table)
        });
        INCREMENTS[3].store(1, Ordering::SeqCst);
        IS_TURN_BLOCKED[3].store(false, Ordering::SeqCst);
        drain.join().unwrap().unwrap();
        assert_eq!(table.assignments[index].primary, primary);
    });
    assert_eq!(client.read(Address::<Accumulator>::new(3)).unwrap().unwrap().0[0], expected);
}

#[test]
fn a_new_replica_replaces_the_events_of_a_blocked_actor_and_keeps_its_turn() {
    let mut cluster = TestCluster::start(build_accumulator_app());
    let (client, address) = (cluster.connect("test"), Address::<Accumulator>::new(5));
    client.wait_until_redundant().unwrap();
    let mut expected = block_logging_actor(&client, 5);
    let replica_index = (cluster.find_primary(&client, address.into()) + 1) % 3;
    cluster.stop_node(replica_index);
    cluster.start_node(replica_index);
    wait_until("the state has no events", || (!has_logged_events(&client, 5)).then_some(()));
    client.wait_until_redundant().unwrap();
    // A second attempt at the turn would block again.
    IS_TURN_BLOCKED[5].store(false, Ordering::SeqCst);
    client.acknowledge(client.receive().unwrap().number).unwrap();
    assert_eq!(client.read(address).unwrap().unwrap().0[0], expected);
    expected += apply_until_logged(&client, 5);
    assert_eq!(client.read(address).unwrap().unwrap().0[0], expected);
}

#[test]
fn a_new_replica_replaces_the_events_of_a_suspended_actor() {
    let mut cluster = TestCluster::start(build_accumulator_app());
    let (client, address) = (cluster.connect("test"), Address::<Accumulator>::new(4));
    client.wait_until_redundant().unwrap();
    apply_until_logged(&client, 4);
    client.send(address, &Action::Panic).unwrap();
    let wait_for_suspension =
        || wait_until("the actor is suspended", || read_faults(&client).next());
    wait_for_suspension();
    let panic_count = PANIC_COUNT.load(Ordering::SeqCst);
    let replica_index = (cluster.find_primary(&client, address.into()) + 1) % 3;
    cluster.stop_node(replica_index);
    cluster.start_node(replica_index);
    wait_until("the state has no events", || (!has_logged_events(&client, 4)).then_some(()));
    wait_for_suspension();
    assert_eq!(PANIC_COUNT.load(Ordering::SeqCst), panic_count, "the actor was resumed");
}

#[test]
fn plain_states_are_read_beside_a_replica_that_does_not_replay() {
    let (cluster, key) = (TestCluster::start(build_accumulator_app()), BLOCKED_REPLAY_KEY);
    let client = cluster.connect("test");
    client.wait_until_redundant().unwrap();
    let expected = apply_until_logged(&client, key);
    IS_TURN_BLOCKED[key].store(true, Ordering::SeqCst);
    SHOULD_BLOCK_REPLAY.store(true, Ordering::SeqCst);
    let result = client.read_plain_states(&[Address::<Accumulator>::new(key as u64).into()]);
    IS_TURN_BLOCKED[key].store(false, Ordering::SeqCst);
    IS_PROBING.set(true);
    let loaded = seqmail::load_state::<Accumulator>(&result.unwrap().remove(0).unwrap());
    assert_eq!(loaded.unwrap().0.0[0], expected);
}
