//! Bounds of time, threads, memory and disk space.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, RwLock};
use std::time::{Duration, Instant};

use seqmail::testing::{TIMEOUT, TestCluster, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Client, Context, Limits, Node, ReplyTo, StepActor, Votes,
};
use serde::{Deserialize, Serialize};

const SUBJECT: Address<Cell> = Address::new(0);
const STEP_COUNT: u64 = 50;
const BURST_MIB: u64 = 24;
const MIXED_PHASE_DURATION: Duration = Duration::from_millis(30);
const MIXED_COMMAND: Command = Command::BlockAndCompute {
    sleep_duration: MIXED_PHASE_DURATION,
    cpu_time: MIXED_PHASE_DURATION,
};

static GATE: RwLock<()> = RwLock::new(());
static HUNG_KEYS: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());
static BLOCKED_TURN_COUNT: AtomicU64 = AtomicU64::new(0);
static MIXED_TURN_COUNT: AtomicU64 = AtomicU64::new(0);
static MAX_MIXED_TURN_COUNT: AtomicU64 = AtomicU64::new(0);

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
    CountAndHang { turn_count: u64 },
    Count,
    Hang,
    EmitBurst,
    Block,
    BlockAndCompute { sleep_duration: Duration, cpu_time: Duration },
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
            Command::CountAndHang { turn_count } => {
                for _ in 0..*turn_count {
                    context.send_to(context.get_actor(), &Command::Count).unwrap();
                }
                context.send_to(context.get_actor(), &Command::Hang).unwrap();
            }
            Command::Count => self.count += 1,
            Command::Hang => loop {
                HUNG_KEYS.lock().unwrap().insert(context.get_key());
                std::thread::park();
            },
            Command::Block => {
                BLOCKED_TURN_COUNT.fetch_add(1, Relaxed);
                drop(GATE.read());
                self.count += 1;
            }
            Command::BlockAndCompute { sleep_duration, cpu_time } => {
                MAX_MIXED_TURN_COUNT.fetch_max(MIXED_TURN_COUNT.fetch_add(1, Relaxed) + 1, Relaxed);
                std::thread::sleep(*sleep_duration);
                let end = read_cpu_time() + *cpu_time;
                while read_cpu_time() < end {}
                MIXED_TURN_COUNT.fetch_sub(1, Relaxed);
                self.count += 1;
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

#[derive(Serialize, Deserialize)]
struct Echo;

impl Actor for Echo {
    const GROUP: u16 = 3;
    type Message = ReplyTo<()>;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, reply_to: &ReplyTo<()>) {
        std::thread::sleep(Duration::from_millis(20));
        context.reply(*reply_to, &()).unwrap();
    }
}

fn build_app() -> App {
    App::new("bounds", 1).register_step_actor::<Cell>().register::<Worker>().register::<Echo>()
}

fn start_cluster() -> (TestCluster, Client) {
    let limits = Limits { journal_target_bytes: 2 << 20, ..Limits::default() };
    let cluster = TestCluster::start_with_limits(build_app(), limits);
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

fn read_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

/// The threads that this one starts inherit it.
#[allow(unsafe_code)]
fn restrict_to_one_core() {
    // SAFETY: zeros are an empty set, and the pointer is valid for its size.
    let status = unsafe {
        let mut cores = std::mem::zeroed();
        libc::CPU_SET(libc::sched_getcpu() as usize, &mut cores);
        libc::sched_setaffinity(0, size_of_val(&cores), &cores)
    };
    assert_eq!(status, 0);
}

/// Returns the actors of shard 0, which all run on one node.
fn iter_local_actors<A: Actor>(client: &Client) -> impl Iterator<Item = Address<A>> {
    let table = client.get_status().unwrap().table.unwrap();
    (0..).map(Address::new).filter(move |it| table.shard_map.get_shard((*it).into()).0 == 0)
}

fn measure_bytes(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| measure_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.len()),
    }
}

/// Returns a check of whether a read sees the `turn_count` turns that precede the hung one.
fn count_and_hang(client: &Client, key: u64, turn_count: u64) -> impl Fn() -> bool {
    let worker = Address::<Worker>::new(key);
    client.send(worker, &Command::CountAndHang { turn_count }).unwrap();
    wait_until("the last turn hangs", || HUNG_KEYS.lock().unwrap().contains(&key).then_some(()));
    move || client.read(worker).unwrap().is_some_and(|worker| worker.count == turn_count)
}

#[test]
fn read_sees_a_finished_turn_while_the_next_one_hangs() {
    let (_cluster, client) = start_cluster();
    // A commit can fall between the two turns of one worker by chance.
    for key in 1..=20 {
        let is_recorded = count_and_hang(&client, key, 1);
        wait_until("the finished turn is recorded", || is_recorded().then_some(()));
    }
}

/// An expected failure: a shard saves only its first few turns at once.
#[test]
#[should_panic(expected = "the finished turns are not recorded")]
fn read_sees_many_finished_turns_while_the_next_one_hangs() {
    let (_cluster, client) = start_cluster();
    for key in 21..=40 {
        assert_within(2, "the finished turns are not recorded", count_and_hang(&client, key, 100));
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
fn other_types_run_beside_more_hung_turns_than_threads() {
    let mut cluster = TestCluster::prepare(build_app(), Limits::default());
    for index in 0..cluster.nodes.len() {
        // The shard must not move, or each further node would start as many threads.
        let mut options = cluster.build_options(index);
        (options.timeouts.failure, options.timeouts.overload) = (TIMEOUT, Duration::MAX);
        options.timeouts.rebalance_delay = Duration::from_secs(86_400);
        cluster.nodes[index] = Some(Node::start(&cluster.app, &cluster.file, options).unwrap());
    }
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    let client = cluster.connect("driver");
    client.wait_until_redundant().unwrap();
    let workers: Vec<_> = iter_local_actors::<Worker>(&client).take(3000).collect();
    let gate = GATE.write().unwrap();
    let sends = Vec::from_iter(workers.iter().map(|it| client.start_send(*it, &Command::Block)));
    sends.into_iter().for_each(|send| send.wait().unwrap());
    wait_until("most threads hang", || (BLOCKED_TURN_COUNT.load(Relaxed) > 2047).then_some(()));
    let echo = iter_local_actors::<Echo>(&client).next().unwrap();
    // After the first sleep, its turns need a thread of their own.
    for _ in 0..3 {
        client.request(echo, |reply_to| reply_to).expect("hung turns have taken every thread");
    }
    drop(gate);
    wait_until("each worker has had its turn", || {
        let states = client.read_many(&workers).unwrap();
        states.iter().all(|state| state.as_ref().is_some_and(|it| it.count == 1)).then_some(())
    });
}

/// Gives each of `workers` one turn, and returns the most that have run at once.
fn run_round(client: &Client, workers: &[Address<Worker>], command: &Command) -> u64 {
    let count_turns = || -> u64 {
        client.read_many(workers).unwrap().iter().flatten().map(|worker| worker.count).sum()
    };
    let expected = count_turns() + workers.len() as u64;
    MAX_MIXED_TURN_COUNT.store(0, Relaxed);
    let sends = Vec::from_iter(workers.iter().map(|it| client.start_send(*it, command)));
    sends.into_iter().for_each(|send| send.wait().unwrap());
    wait_until("the round has ended", || (count_turns() == expected).then_some(()));
    MAX_MIXED_TURN_COUNT.load(Relaxed)
}

/// An expected failure: a turn that starts by blocking counts as blocking until it ends.
#[test]
#[should_panic(expected = "turns have run at once on one core")]
fn turns_that_block_and_then_compute_get_threads_in_proportion_to_the_cores() {
    restrict_to_one_core();
    let (_cluster, client) = start_cluster();
    let workers: Vec<_> = iter_local_actors::<Worker>(&client).take(24).collect();
    // A node knows nothing of an actor's first turns there. Each then uses half of a core.
    for round_index in 0..20 {
        let turn_count = run_round(&client, &workers, &MIXED_COMMAND);
        assert!(
            round_index < 3 || turn_count <= 8,
            "{turn_count} turns have run at once on one core"
        );
    }
}

#[test]
fn turns_that_only_sleep_run_at_once_after_turns_that_also_compute() {
    restrict_to_one_core();
    let (_cluster, client) = start_cluster();
    let workers: Vec<_> = iter_local_actors::<Worker>(&client).take(24).collect();
    let sleep_duration = MIXED_PHASE_DURATION * 6;
    let sleep_command = Command::BlockAndCompute { sleep_duration, cpu_time: Duration::ZERO };
    (0..2).for_each(|_| _ = run_round(&client, &workers, &MIXED_COMMAND));
    wait_until("most turns of a round have slept at once", || {
        run_round(&client, &workers, &MIXED_COMMAND);
        (run_round(&client, &workers, &sleep_command) > 12).then_some(())
    });
}

#[test]
fn reply_arrives_beside_unacknowledged_outputs() {
    let ((_cluster, client), worker) = (start_cluster(), Address::<Worker>::new(0));
    client.send(worker, &Command::EmitBurst).unwrap();
    client.receive().unwrap();
    client.request(worker, Command::Get).expect("the reply waits behind the outputs");
}
