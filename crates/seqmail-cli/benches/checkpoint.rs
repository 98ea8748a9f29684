//! Times the end of a run on local node processes: `checkpoint`, `audit`, `export` and `restore`.
//!
//! Usage: `cargo bench -p seqmail-cli --bench checkpoint -- --actors 300000`. This program is also
//! the nodes and the subcommands.

use std::fs;
use std::process::{Command, ExitCode};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use seqmail::{
    Actor, ActorId, Address, App, Checkpoint, Client, Context, Placement, StepActor, Timer,
    TrackedBuffer, Votes,
};
use seqmail_cli::CommandLine;
use seqmail_cli::local_cluster::{LocalCluster, LocalClusterOptions};
use serde::{Deserialize, Serialize};

const FAN_OUT: u64 = 25;
const VOTE: &[u8] = &[7; 200];
const TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 300_000)]
    actors: u64,
    #[arg(long, default_value_t = 256)]
    state_bytes: usize,
    #[arg(long, default_value_t = 6)]
    nodes: usize,
    #[arg(long, default_value_t = 4)]
    restore_nodes: usize,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

/// Runs in lock step with its 25 predecessors on a ring, without end.
#[derive(Default, Serialize, Deserialize)]
struct Module {
    actor_count: u64,
    step_count: u64,
    weights: TrackedBuffer<f64>,
}

impl Actor for Module {
    const GROUP: u16 = 1;
    const PLACEMENT: Placement = Placement::Graph;
    /// The number of actors, and the size of the state.
    type Message = (u64, usize);

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(
        &mut self,
        context: &mut Context,
        _: ActorId,
        &(actor_count, state_bytes): &(u64, usize),
    ) {
        self.actor_count = actor_count;
        self.weights = (0..state_bytes / 8).map(|_| fastrand::f64()).collect::<Vec<_>>().into();
        context.set_paced_timer(0, Duration::ZERO);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        context.set_voters(self.iter_ring(context.get_key() + self.actor_count - FAN_OUT));
        self.send_votes(context);
    }
}

impl StepActor for Module {
    type Vote = [u8];

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, [u8]>) {
        self.step_count += 1;
        self.send_votes(context);
    }
}

impl Module {
    fn iter_ring(&self, first_key: u64) -> impl Iterator<Item = Address<Self>> {
        (first_key..first_key + FAN_OUT).map(|key| Address::new(key % self.actor_count))
    }

    fn send_votes(&self, context: &mut Context) {
        context
            .send_vote(self.iter_ring(context.get_key() + 1), VOTE)
            .expect("a paced turn has room");
    }
}

fn build_app() -> App {
    App::new("checkpoint-bench", 1).register_step_actor::<Module>()
}

fn main() -> Result<ExitCode> {
    if std::env::args().nth(1).is_some_and(|argument| !argument.starts_with('-')) {
        let exit_code = seqmail_cli::run(build_app());
        let status = fs::read_to_string("/proc/self/status")?;
        status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
        return Ok(exit_code);
    }
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let checkpoints = &format!("{}", directory.path().display());

    let cluster = start_nodes(arguments.nodes)?;
    start_run(&cluster, &arguments)?;
    time_command(&["audit"], Some(&cluster))?;
    time_command(&["checkpoint", checkpoints], Some(&cluster))?;
    fs::remove_file(Checkpoint::open(checkpoints)?.get_path())?;
    time_command(&["checkpoint", "--stop", checkpoints], Some(&cluster))?;
    drop(cluster);
    let checkpoint = Checkpoint::open(checkpoints)?;
    println!("the file has {} bytes", fs::metadata(checkpoint.get_path())?.len());
    time_command(&["audit", "--checkpoint", checkpoints], None)?;
    time_command(&["export", "--checkpoint", checkpoints, checkpoints], None)?;

    let cluster = start_nodes(arguments.restore_nodes)?;
    time_command(&["restore", checkpoints], Some(&cluster))?;
    wait_for_count(&cluster, checkpoint.audit()?.handled_count + arguments.actors * FAN_OUT)?;
    Ok(ExitCode::SUCCESS)
}

fn start_nodes(node_count: usize) -> Result<LocalCluster> {
    LocalCluster::start(LocalClusterOptions::new(
        CommandLine::from_current_executable()?,
        node_count,
    ))
}

fn start_run(cluster: &LocalCluster, arguments: &Arguments) -> Result<()> {
    let Arguments { actors: actor_count, state_bytes, .. } = *arguments;
    Client::create_cluster(cluster.get_cluster_file(), TIMEOUT)?;
    let client =
        Client::connect_with_timeout(cluster.get_cluster_file(), &build_app(), "driver", TIMEOUT)?;
    client.set_backpressure_timeout(TIMEOUT);
    client.place_graph::<Module>((0..actor_count).map(|key| (key, (key + 1) % actor_count)))?;
    let start = |key| client.start_send(Address::<Module>::new(key), &(actor_count, state_bytes));
    (0..actor_count).map(start).collect::<Vec<_>>().iter().try_for_each(|send| send.wait())?;
    wait_for_count(cluster, 2 * actor_count * FAN_OUT)
}

/// Waits until the run has handled `handled_count` messages. Every audit on the way must pass.
fn wait_for_count(cluster: &LocalCluster, handled_count: u64) -> Result<()> {
    let client = Client::connect_anonymous(cluster.get_cluster_file())?;
    client.set_timeout(TIMEOUT);
    loop {
        let report = client.audit()?;
        ensure!(report.is_balanced(), "{report:?}");
        if report.handled_count >= handled_count {
            return Ok(());
        }
        std::thread::sleep(Duration::from_secs(2));
    }
}

fn time_command(arguments: &[&str], cluster: Option<&LocalCluster>) -> Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(arguments).args(["--timeout", &TIMEOUT.as_secs().to_string()]);
    if let Some(cluster) = cluster {
        command.arg("--cluster").arg(cluster.get_cluster_file_path());
    }
    println!("\n$ {}", arguments.join(" "));
    let start = Instant::now();
    ensure!(command.status()?.success(), "{arguments:?} failed");
    println!("took {:.2?}", start.elapsed());
    Ok(())
}
