//! Cycles of actors that double their traffic drain on real processes, with the smallest buffers
//! and with faults. This program is also the node, so it has its own `main`.

mod trials;

use std::process::{Command, ExitCode};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use seqmail::{Actor, ActorId, Address, App, Client, Context, SendFailure, Timer};
use seqmail_cli::CommandLine;
use seqmail_cli::local_cluster::{LocalCluster, LocalClusterOptions};
use serde::{Deserialize, Serialize};

const ACTOR_COUNT: u64 = 12;
/// An actor sends to the actors at these distances, so it is on cycles of length 2 and up.
const OFFSETS: [u64; 2] = [1, ACTOR_COUNT / 2];
const DEPTH: usize = 7;
const TOTAL_COUNT: u64 = ACTOR_COUNT * ((2 << DEPTH) - 1);
/// Only a failing test goes this long without progress.
const TIMEOUT: Duration = Duration::from_secs(60);
const BUFFER_LIMITS: [&str; 7] = [
    "shard_outbox_bytes",
    "lane_queue_bytes",
    "receive_window_bytes",
    "actor_backlog_bytes",
    "client_backlog_bytes",
    "shard_inbox_bytes",
    "uncommitted_bytes",
];

/// Answers each message with one to each neighbor, until the messages' depth is used up.
#[derive(Default, Serialize, Deserialize)]
struct Amplifier {
    /// For each neighbor and each remaining depth, the messages that are not sent yet.
    owed_counts: [[u32; DEPTH]; 2],
    sent_counts: [u64; 2],
    /// For each offset, the messages from the actor at that distance.
    received_counts: [u64; 2],
    handled_count: u64,
    refused_count: u64,
}

#[derive(Serialize, Deserialize)]
struct Token {
    depth: usize,
    /// The index of the offset, and the number of the pair's earlier messages.
    origin: Option<(usize, u64)>,
}

impl Actor for Amplifier {
    const GROUP: u16 = 1;
    type Message = Token;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, token: &Token) {
        if let Some((index, number)) = token.origin {
            assert_eq!(number, self.received_counts[index], "a message is out of order");
            self.received_counts[index] += 1;
        }
        self.handled_count += 1;
        let Some(depth) = token.depth.checked_sub(1) else { return };
        self.owed_counts.iter_mut().for_each(|counts| counts[depth] += 1);
        // Slow actors get their messages parked, paused and returned.
        if context.get_key().is_multiple_of(5) {
            std::thread::sleep(Duration::from_millis(10));
        }
        if context.get_key().is_multiple_of(2) {
            context.set_paced_timer(0, Duration::ZERO);
        } else {
            self.send_owed_tokens(context);
        }
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        self.send_owed_tokens(context);
    }
}

impl Amplifier {
    fn send_owed_tokens(&mut self, context: &mut Context) {
        for (index, offset) in OFFSETS.into_iter().enumerate() {
            let neighbor = Address::<Self>::new((context.get_key() + offset) % ACTOR_COUNT);
            while let Some(depth) = self.owed_counts[index].iter().rposition(|count| *count > 0) {
                let token = Token { depth, origin: Some((index, self.sent_counts[index])) };
                if context.send(neighbor, &token).is_err() {
                    self.refused_count += 1;
                    context.wake_when_room(index as u32, neighbor);
                    break;
                }
                self.sent_counts[index] += 1;
                self.owed_counts[index][depth] -= 1;
            }
        }
    }
}

fn build_app() -> App {
    App::new("amplifying-cycles", 1).register::<Amplifier>()
}

fn main() -> ExitCode {
    if std::env::args().nth(1).as_deref() == Some("node") {
        return seqmail_cli::run(build_app());
    }
    trials::run_tests![cycles_drain_with_the_smallest_buffers, cycles_drain_with_pauses_and_holds]
}

fn cycles_drain_with_the_smallest_buffers() {
    drain_cycles(&build_app(), set_limits::<1>).unwrap();
}

/// A few messages fit the larger buffers, so that pauses and holds take effect too.
fn cycles_drain_with_pauses_and_holds() {
    drain_cycles(&build_app(), set_limits::<200>).unwrap();
}

fn set_limits<const BYTES: usize>(_: usize, command: &mut Command) {
    command.args(BUFFER_LIMITS.map(|name| format!("--limit={name}={BYTES}")));
    command.args(["--limit=part_bytes=64", "--limit=journal_segment_bytes=1MiB"]);
}

fn drain_cycles(app: &App, set_limits: fn(usize, &mut Command)) -> Result<()> {
    let options = LocalClusterOptions {
        program: CommandLine::from_current_executable()?,
        node_count: 4,
        nodes_per_machine: 1,
        parent_directory: Some(env!("CARGO_TARGET_TMPDIR").into()),
        log_directory: None,
    };
    let mut cluster = LocalCluster::prepare(options, 0)?;
    cluster.add_command_hook(set_limits);
    let result = run_with_faults(app, &mut cluster);
    result.inspect_err(|_| eprintln!("{}", cluster.format_logs(20)))
}

fn run_with_faults(app: &App, cluster: &mut LocalCluster) -> Result<()> {
    (0..4).try_for_each(|machine| cluster.restart(machine))?;
    Client::create_cluster(cluster.get_cluster_file(), TIMEOUT)?;
    let client = Client::connect_with_timeout(cluster.get_cluster_file(), app, "seed", TIMEOUT)?;
    client.wait_until_redundant()?;
    for key in 0..ACTOR_COUNT {
        let token = Token { depth: DEPTH, origin: None };
        let deadline = Instant::now() + TIMEOUT;
        while let Err(failure) = client.send(Address::<Amplifier>::new(key), &token) {
            ensure!(
                matches!(failure, SendFailure::Refused(_)) && Instant::now() < deadline,
                failure
            );
        }
    }

    wait_for_count(&client, TOTAL_COUNT / 10)?;
    cluster.restart(0)?;
    wait_for_count(&client, TOTAL_COUNT * 2 / 10)?;
    cluster.pause(1)?;
    wait_for_count(&client, TOTAL_COUNT * 3 / 10)?;
    cluster.resume(1)?;
    wait_for_count(&client, TOTAL_COUNT * 4 / 10)?;
    cluster.kill_all();
    (0..4).try_for_each(|machine| cluster.restart(machine))?;
    wait_for_count(&client, TOTAL_COUNT * 6 / 10)?;
    client.wait_until_redundant()?;
    cluster.kill(2);

    let actors = wait_for_count(&client, TOTAL_COUNT)?;
    let counts: Vec<_> = actors.iter().map(|actor| actor.handled_count).collect();
    ensure!(counts == [TOTAL_COUNT / ACTOR_COUNT; ACTOR_COUNT as usize], "handled {counts:?}");
    let refused_count: u64 = actors.iter().map(|actor| actor.refused_count).sum();
    ensure!(refused_count > 0, "the buffers never filled");
    println!("{TOTAL_COUNT} messages drained, with {refused_count} refusals");
    cluster.check_processes()
}

fn wait_for_count(client: &Client, expected_count: u64) -> Result<Vec<Amplifier>> {
    let addresses: Vec<_> = (0..ACTOR_COUNT).map(Address::<Amplifier>::new).collect();
    let (mut previous_count, mut progress_time) = (0, Instant::now());
    loop {
        let actors: Vec<_> = client.read_many(&addresses)?.into_iter().flatten().collect();
        let count = actors.iter().map(|actor| actor.handled_count).sum();
        if count >= expected_count {
            return Ok(actors);
        } else if count != previous_count {
            (previous_count, progress_time) = (count, Instant::now());
        }
        ensure!(
            progress_time.elapsed() < TIMEOUT,
            "stuck at {count} of {expected_count} messages: {:?}",
            client.get_status()?.nodes
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}
