//! A lock-step run on real processes ends bit-identical whether or not it is checkpointed and
//! resumed on other numbers of nodes. This program is also the node, so it has its own `main`.

mod trials;

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, ExitCode, Output, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use seqmail::{
    Actor, ActorId, Address, App, Checkpoint, Client, Context, Placement, StepActor, Timer,
    TrackedBuffer, Votes,
};
use seqmail_cli::CommandLine;
use seqmail_cli::local_cluster::{LocalCluster, LocalClusterOptions};
use seqmail_core::checkpoint::{CheckpointReader, CheckpointWriter, Record};
use seqmail_core::format::encode_value;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const CELL_COUNT: u64 = 120;
/// A cell votes for the cells at these distances.
const OFFSETS: [u64; 4] = [1, 2, 11, CELL_COUNT - 29];
const WEIGHT_COUNT: usize = 8192;
/// The run has three stages. No cell is ever as many steps ahead of cell 0 as a stage has.
const STAGE_STEP_COUNT: u64 = 60;
const STEP_COUNT: u64 = 3 * STAGE_STEP_COUNT;
const CLOCK: Address<Clock> = Address::new(0);
/// Only a failing test waits this long.
const TIMEOUT: Duration = Duration::from_secs(60);

/// A chaotic map of its votes in their order, so any lost, repeated or misplaced vote shows.
#[derive(Serialize, Deserialize)]
struct Cell {
    step_count: u64,
    value: f64,
    weights: TrackedBuffer<f64>,
}

/// Votes for cell 0 as often as the client says, so that no checkpoint can come too late.
#[derive(Serialize, Deserialize)]
struct Clock;

impl Actor for Cell {
    const GROUP: u16 = 1;
    const PLACEMENT: Placement = Placement::Graph;
    type Message = ();

    fn create(key: u64) -> Self {
        Self {
            step_count: 0,
            value: 1.0 / (key + 3) as f64,
            weights: vec![0.5; WEIGHT_COUNT].into(),
        }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, (): &()) {
        context.set_paced_timer(0, Duration::ZERO);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        let key = context.get_key();
        let voters = OFFSETS.map(|offset| ActorId::from(get_cell(key + CELL_COUNT - offset)));
        context.set_voters(voters.into_iter().chain((key == 0).then_some(CLOCK.into())));
        self.send_votes(context);
    }
}

impl StepActor for Cell {
    type Vote = f64;
    const VOTER_GROUPS: &[u16] = &[Self::GROUP, Clock::GROUP];

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, f64>) {
        for (_, vote) in votes {
            let index = (self.value * WEIGHT_COUNT as f64) as usize;
            self.value = (self.value * 3.7 + vote.unwrap_or(0.3) + self.weights[index]).fract();
            self.weights[index] = self.value;
        }
        self.step_count += 1;
        if self.step_count.is_multiple_of(STAGE_STEP_COUNT / 2) {
            context.emit("results", &(self.step_count, self.value)).expect("a step has room");
        }
        self.send_votes(context);
    }
}

impl Cell {
    fn send_votes(&self, context: &mut Context) {
        if self.step_count < STEP_COUNT {
            let recipients = OFFSETS.map(|offset| get_cell(context.get_key() + offset));
            context.send_vote(recipients, &self.value).expect("a paced turn has room");
        }
    }
}

impl Actor for Clock {
    const GROUP: u16 = 2;
    type Message = u64;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, step_count: &u64) {
        for _ in 0..*step_count {
            context.send_empty_vote([get_cell(0)]).expect("empty votes fit the limits");
        }
    }
}

fn get_cell(index: u64) -> Address<Cell> {
    Address::new(index % CELL_COUNT)
}

fn build_app() -> App {
    App::new("resumed-run", 1).register_step_actor::<Cell>().register::<Clock>()
}

fn main() -> ExitCode {
    let subcommands = ["node", "checkpoint", "restore", "audit"];
    if std::env::args().nth(1).is_some_and(|argument| subcommands.contains(&&*argument)) {
        return seqmail_cli::run(build_app());
    }
    trials::run_tests![run_ends_bit_identical_after_moves_from_4_nodes_to_2_and_6]
}

fn run_ends_bit_identical_after_moves_from_4_nodes_to_2_and_6() {
    compare_moved_runs().unwrap();
}

fn compare_moved_runs() -> Result<()> {
    let directory = TempDir::new()?;
    let checkpoints = directory.path().to_str().expect("a temporary path is UTF-8");
    let expected = finish_run(&start_run(3)?, STEP_COUNT)?;

    let mut cluster = start_run(4)?;
    connect(&cluster)?.send(CLOCK, &STAGE_STEP_COUNT)?;
    let mut checkpoint =
        build_command(&["checkpoint", "--stop", checkpoints], Some(&cluster)).spawn()?;
    cluster.kill(1);
    ensure!(checkpoint.wait()?.success(), "the checkpoint did not survive the loss of a machine");
    drop(cluster);
    check_checkpoint_audit(directory.path())?;

    let cluster = start_nodes(2)?;
    interrupt_restore(&cluster, checkpoints)?;
    connect(&cluster)?.send(CLOCK, &STAGE_STEP_COUNT)?;
    run_command(&["checkpoint", checkpoints], Some(&cluster))?;
    ensure!(finish_run(&cluster, STAGE_STEP_COUNT)? == expected, "the run on 2 nodes differs");

    let cluster = start_nodes(6)?;
    run_command(&["restore", checkpoints], Some(&cluster))?;
    ensure!(finish_run(&cluster, STAGE_STEP_COUNT)? == expected, "the run on 6 nodes differs");
    Ok(())
}

fn start_nodes(node_count: usize) -> Result<LocalCluster> {
    LocalCluster::start(LocalClusterOptions::new(
        CommandLine::from_current_executable()?,
        node_count,
    ))
}

fn connect(cluster: &LocalCluster) -> Result<Client> {
    Ok(Client::connect_with_timeout(cluster.get_cluster_file(), &build_app(), "driver", TIMEOUT)?)
}

fn start_run(node_count: usize) -> Result<LocalCluster> {
    let cluster = start_nodes(node_count)?;
    Client::create_cluster(cluster.get_cluster_file(), TIMEOUT)?;
    let client = connect(&cluster)?;
    client.wait_until_redundant()?;
    let edges =
        (0..CELL_COUNT).flat_map(|key| OFFSETS.map(|offset| (key, (key + offset) % CELL_COUNT)));
    client.place_graph::<Cell>(edges)?;
    let sends: Vec<_> = (0..CELL_COUNT).map(|key| client.start_send(get_cell(key), &())).collect();
    sends.iter().try_for_each(|send| send.wait())?;
    Ok(cluster)
}

/// Runs the last `step_count` steps. Returns every saved state, and then every output by sender.
fn finish_run(cluster: &LocalCluster, step_count: u64) -> Result<Vec<Vec<u8>>> {
    connect(cluster)?.send(CLOCK, &step_count)?;
    let file = cluster.get_cluster_file();
    let client = Client::connect_with_timeout(file, &build_app(), "results", TIMEOUT)?;
    let outputs = (0..6 * CELL_COUNT).map(|_| client.receive());
    let mut outputs = outputs.collect::<Result<Vec<_>, _>>()?;
    outputs.sort_by_key(|output| output.sender);
    let actors = (0..CELL_COUNT).map(|key| ActorId::from(get_cell(key)));
    let states = client.read_saved_states(actors)?.into_iter().flatten();
    let report = run_command(&["audit", "--drained"], Some(cluster))?;
    ensure!(report.contains(&format!("queued    {0} ({0} for", outputs.len())), "{report}");
    Ok(states.chain(outputs.into_iter().map(|output| output.payload)).map(Vec::from).collect())
}

/// Kills the restore as soon as it has created the cluster, and repeats it.
fn interrupt_restore(cluster: &LocalCluster, checkpoints: &str) -> Result<()> {
    let client = Client::connect_anonymous(cluster.get_cluster_file())?;
    let mut restore = build_command(&["restore", checkpoints], Some(cluster)).spawn()?;
    let deadline = Instant::now() + TIMEOUT;
    while client.get_status()?.table.is_none() && Instant::now() < deadline {}
    restore.kill()?;
    restore.wait()?;
    let repeat = run_command(&["restore", checkpoints], Some(cluster));
    println!("the repeated restore returned {repeat:?}");
    // On a loaded machine, the first restore can finish before it is killed.
    repeat.map(drop).or_else(|error| match error.to_string().contains("already hold a run") {
        true => Ok(()),
        false => Err(error),
    })
}

/// With no cluster running, `audit` passes. It fails on a copy with one more accepted message, and
/// on a cluster that is restored from that copy.
fn check_checkpoint_audit(directory: &Path) -> Result<()> {
    let checkpoint = Checkpoint::open(directory)?;
    let run_audit = |path: &Path, options: &[&str]| {
        build_command(&[&["audit"], options, &["--checkpoint"]].concat(), None).arg(path).output()
    };
    let output = run_audit(directory, &[])?;
    ensure!(output.status.success(), "{output:?}");
    let output = run_audit(directory, &["--drained"])?;
    ensure!(output.status.code() == Some(1), "an unfinished run has no queued vote: {output:?}");

    let (reader, manifest) = CheckpointReader::new(File::open(checkpoint.get_path())?)?;
    let mut writer = CheckpointWriter::new(Vec::new(), &manifest)?;
    for record in reader {
        let mut record = record?;
        if let Record::Actor(actor) = &mut record
            && actor.id == ActorId::for_client("driver")
        {
            actor.outbound[0].1 += 1;
            actor.accepted_total += 1;
        }
        writer.write_records(&encode_value(&record))?;
    }
    let (mut bytes, path) = (writer.finish()?, directory.join("damaged"));
    let check_failure = |output: Output, expected: &str| {
        ensure!(
            output.status.code() == Some(1) && format_output(&output).contains(expected),
            "{output:?}"
        );
        Ok(())
    };
    let mismatch = " -> 1/0: messages up to 2 were accepted, and those up to 1 are handled";
    fs::write(&path, &bytes)?;
    check_failure(run_audit(&path, &[])?, mismatch)?;
    let cluster = start_nodes(2)?;
    check_failure(build_command(&["restore"], Some(&cluster)).arg(&path).output()?, mismatch)?;
    check_failure(build_command(&["audit"], Some(&cluster)).output()?, mismatch)?;
    *bytes.last_mut().expect("the file is not empty") ^= 1;
    fs::write(&path, &bytes)?;
    check_failure(run_audit(&path, &[])?, "its checksum does not match")
}

fn build_command(arguments: &[&str], cluster: Option<&LocalCluster>) -> Command {
    let mut command = Command::new(std::env::current_exe().expect("the test program has a path"));
    command.args(arguments).stdin(Stdio::null());
    if let Some(cluster) = cluster {
        command.arg("--cluster").arg(cluster.get_cluster_file_path());
    }
    command
}

fn run_command(arguments: &[&str], cluster: Option<&LocalCluster>) -> Result<String> {
    let output = build_command(arguments, cluster).output()?;
    ensure!(output.status.success(), "{arguments:?} failed: {}", format_output(&output));
    Ok(format_output(&output))
}

fn format_output(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}
