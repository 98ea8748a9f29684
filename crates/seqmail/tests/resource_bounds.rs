//! Expected failures: bounds of time, memory and disk space that do not hold yet.

use std::path::Path;
use std::sync::RwLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{Actor, ActorId, Address, App, Client, Context, Limits, ReplyTo, StepActor, Votes};
use serde::{Deserialize, Serialize};

const SUBJECT: Address<Cell> = Address::new(0);
const STEP_COUNT: u64 = 50;
const BURST_MIB: u64 = 24;

static GATE: RwLock<()> = RwLock::new(());
static MAX_HUNG_KEY: AtomicU64 = AtomicU64::new(0);
static COMPUTE_GATE: RwLock<()> = RwLock::new(());
static STARTED_TURN_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Serialize, Deserialize)]
struct Cell {
    step_count: u64,
}

impl Actor for Cell {
    const GROUP: u16 = 1;
    type Message = ();

    fn create(_: u64) -> Self {
        Self { step_count: 0 }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, _: &()) {
        context.set_voters([SUBJECT]);
        context.send_vote([SUBJECT], &()).unwrap();
    }
}

impl StepActor for Cell {
    type Vote = ();

    /// Has an edge to another cell in each step.
    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, ()>) {
        self.step_count += 1;
        if self.step_count < STEP_COUNT {
            context.send_vote([SUBJECT, Address::new(self.step_count)], &()).unwrap();
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Worker {
    count: u64,
}

#[derive(Serialize, Deserialize)]
enum Command {
    CountAndHang,
    Count,
    Hang,
    EmitBurst,
    Block,
    BlockAndCompute,
    Get(ReplyTo<u64>),
}

impl Actor for Worker {
    const GROUP: u16 = 2;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self { count: 0 }
    }

    fn handle(&mut self, context: &mut Context, sender: ActorId, command: &Command) {
        match command {
            Command::CountAndHang => {
                context.send_to(context.get_actor(), &Command::Count).unwrap();
                context.send_to(context.get_actor(), &Command::Hang).unwrap();
            }
            Command::Count => self.count += 1,
            Command::Hang => loop {
                MAX_HUNG_KEY.fetch_max(context.get_key(), Relaxed);
                std::thread::park();
            },
            Command::Block => drop(GATE.read()),
            Command::BlockAndCompute => {
                STARTED_TURN_COUNT.fetch_add(1, Relaxed);
                drop(COMPUTE_GATE.read());
                let start = Instant::now();
                while start.elapsed() < Duration::from_millis(50) {
                    std::thread::yield_now();
                }
            }
            Command::Get(reply_to) => context.reply(*reply_to, &self.count).unwrap(),
            Command::EmitBurst => {
                (0..BURST_MIB).for_each(|_| context.send_to(sender, &vec![0; 1 << 20][..]).unwrap())
            }
        }
    }

    /// Takes one message in each turn.
    fn handle_batch(&mut self, context: &mut Context, batch: &mut seqmail::Batch<'_, Command>) {
        let (sender, command) = batch.next().unwrap();
        self.handle(context, sender, &command);
    }
}

fn start_cluster() -> (TestCluster, Client) {
    let app = App::new("bounds", 1).register_step_actor::<Cell>().register::<Worker>();
    let limits = Limits { journal_target_bytes: 2 << 20, ..Limits::default() };
    let cluster = TestCluster::start_with_limits(app, limits);
    let client = cluster.connect("driver");
    (cluster, client)
}

#[track_caller]
fn assert_within(seconds: u64, failure: &str, check: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    while !check() {
        assert!(Instant::now() < deadline, "{failure}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn measure_bytes(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| measure_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.len()),
    }
}

#[test]
#[should_panic(expected = "the finished turn is not recorded")]
fn read_sees_a_finished_turn_while_the_next_one_hangs() {
    let (_cluster, client) = start_cluster();
    // A commit can fall between the two turns of one worker by chance.
    for key in 1..=20 {
        let worker = Address::<Worker>::new(key);
        client.send(worker, &Command::CountAndHang).unwrap();
        wait_until("the second turn hangs", || (MAX_HUNG_KEY.load(Relaxed) == key).then_some(()));
        assert_within(2, "the finished turn is not recorded", || {
            client.read(worker).unwrap().is_some_and(|worker| worker.count == 1)
        });
    }
}

#[test]
fn removed_edges_of_step_actors_are_forgotten() {
    let (_cluster, client) = start_cluster();
    client.send(SUBJECT, &()).unwrap();
    wait_until("every step has run", || {
        client.read(SUBJECT).unwrap().filter(|cell| cell.step_count == STEP_COUNT)
    });
    assert_within(16, "idle pairs are kept", || {
        client.inspect(SUBJECT).unwrap().unwrap().recipients.len() <= 1
    });
}

#[test]
fn journal_files_are_deleted_after_a_burst() {
    let ((cluster, client), worker) = (start_cluster(), Address::<Worker>::new(0));
    client.send(worker, &Command::EmitBurst).unwrap();
    (0..BURST_MIB).for_each(|_| client.acknowledge(client.receive().unwrap().number).unwrap());
    assert_within(60, "the journal's files are kept", || {
        let mut directories =
            (0..cluster.nodes.len()).map(|index| cluster.get_data_directory(index));
        directories.all(|directory| measure_bytes(&directory) < BURST_MIB << 20)
    });
}

#[test]
#[should_panic(expected = "the healthy turn has waited")]
fn actors_that_block_together_do_not_delay_a_healthy_one() {
    let (_cluster, client) = start_cluster();
    let table = client.get_status().unwrap().table.unwrap();
    let mut workers = (0..)
        .map(Address::<Worker>::new)
        .filter(|it| table.shard_map.get_shard((*it).into()).0 == 0);
    let (_gate, start) = (GATE.write().unwrap(), Instant::now());
    let _sends: Vec<_> =
        (&mut workers).take(1800).map(|it| client.start_send(it, &Command::Block)).collect();
    client.request(workers.next().unwrap(), Command::Get).unwrap();
    let delay = start.elapsed();
    assert!(delay < Duration::from_millis(100), "the healthy turn has waited {delay:?}");
}

#[test]
#[should_panic(expected = "more turns than cores")]
fn turns_that_block_and_then_compute_get_one_thread_for_each_core() {
    let (_cluster, client) = start_cluster();
    let table = client.get_status().unwrap().table.unwrap();
    let core_count = std::thread::available_parallelism().unwrap().get();
    let is_local = |worker: &Address<Worker>| table.shard_map.get_shard((*worker).into()).0 == 0;
    let workers: Vec<_> = (0..).map(Address::new).filter(is_local).take(core_count + 60).collect();
    let start_round = || {
        let gate = COMPUTE_GATE.write().unwrap();
        STARTED_TURN_COUNT.store(0, Relaxed);
        workers.iter().for_each(|it| client.send(*it, &Command::BlockAndCompute).unwrap());
        gate
    };
    let gate = start_round();
    wait_until("every first turn has started", || {
        (STARTED_TURN_COUNT.load(Relaxed) >= workers.len() as u64).then_some(())
    });
    drop(gate);
    workers.iter().for_each(|it| assert_eq!(client.request(*it, Command::Get).unwrap(), 0));
    let (_gate, start) = (start_round(), Instant::now());
    while start.elapsed() < Duration::from_secs(30) {
        assert!(STARTED_TURN_COUNT.load(Relaxed) <= core_count as u64, "more turns than cores");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn reply_arrives_beside_unacknowledged_outputs() {
    let ((_cluster, client), worker) = (start_cluster(), Address::<Worker>::new(0));
    client.send(worker, &Command::EmitBurst).unwrap();
    client.receive().unwrap();
    client.request(worker, Command::Get).expect("the reply waits behind the outputs");
}
