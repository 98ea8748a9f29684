//! Checks that the memory of node processes is flat under a steady load with rewiring, timers and outputs.
//!
//! Usage: `cargo bench -p seqmail-cli --bench steady_memory`. This program is also the nodes.

use std::collections::BTreeMap;
use std::fs;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use clap::Parser;
use seqmail::{Actor, ActorId, Address, App, Client, Context, StepActor, Timer, Votes};
use seqmail_cli::CommandLine;
use seqmail_cli::local_cluster::{LocalCluster, LocalClusterOptions};
use serde::{Deserialize, Serialize};

const CELL_COUNT: u64 = 3000;
const FAN_OUT: u64 = 4;
/// Each edge is replaced after this many steps.
const EDGE_STEP_COUNT: u64 = 20;
const STEP_PERIOD: Duration = Duration::from_millis(200);
const CLIENT_NAME: &str = "driver";
const TIMEOUT: Duration = Duration::from_secs(120);
const MAX_GROWTH_IN_SIX_HOURS: f64 = 0.1;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 5)]
    warm_up_minutes: u64,
    #[arg(long, default_value_t = 15)]
    measured_minutes: u64,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Serialize, Deserialize)]
struct Cell;

#[derive(Serialize, Deserialize)]
enum CellMessage {
    Start,
    Stimulus,
}

impl Actor for Cell {
    const GROUP: u16 = 1;
    type Message = CellMessage;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, message: &CellMessage) {
        if let CellMessage::Start = message {
            context.set_step_period(STEP_PERIOD);
            prepare_step(context, 0);
        }
    }
}

impl StepActor for Cell {
    type Vote = u64;

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, u64>) {
        let step = context.get_step().expect("a cell has step numbers");
        votes.for_each(|(_, vote)| assert_eq!(vote, Some(step)));
        prepare_step(context, step + 1);
        context.cancel_timer(step as u32);
        context.set_timer(step as u32 + 1, Duration::from_secs(3600));
        if (step + context.get_key()).is_multiple_of(EDGE_STEP_COUNT) {
            context.emit(CLIENT_NAME, &step).expect("a step has room");
        }
    }
}

/// Names the voters of `step`, and votes for it.
fn prepare_step(context: &mut Context, step: u64) {
    let key = context.get_key();
    let distances = (0..FAN_OUT).map(|edge| {
        let generation = (step + edge * EDGE_STEP_COUNT / FAN_OUT) / EDGE_STEP_COUNT;
        1 + (generation * FAN_OUT + edge) % (CELL_COUNT - 1)
    });
    let build_address = |key: u64| Address::<Cell>::new(key % CELL_COUNT);
    context.set_voters(distances.clone().map(|it| build_address(key + CELL_COUNT - it)));
    context.send_vote(distances.map(|it| build_address(key + it)), &step).expect("a step has room");
}

/// Sends an ordinary message to a random cell at each timer.
#[derive(Serialize, Deserialize)]
struct Stimulator;

impl Actor for Stimulator {
    const GROUP: u16 = 2;
    type Message = ();

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, (): &()) {
        context.set_paced_timer(0, STEP_PERIOD);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        let cell = Address::<Cell>::new(fastrand::u64(..CELL_COUNT));
        context.send(cell, &CellMessage::Stimulus).expect("a paced turn has room");
        context.set_paced_timer(0, STEP_PERIOD);
    }
}

fn build_app() -> App {
    App::new("steady-memory", 1).register_step_actor::<Cell>().register::<Stimulator>()
}

fn main() -> Result<ExitCode> {
    if std::env::args().nth(1).is_some_and(|argument| !argument.starts_with('-')) {
        return Ok(seqmail_cli::run(build_app()));
    }
    let arguments = Arguments::parse();
    let options = LocalClusterOptions::new(CommandLine::from_current_executable()?, 3);
    let cluster = LocalCluster::start(options)?;
    Client::create_cluster(cluster.get_cluster_file(), TIMEOUT)?;
    let client = Client::connect_with_timeout(
        cluster.get_cluster_file(),
        &build_app(),
        CLIENT_NAME,
        TIMEOUT,
    )?;
    let cells = (0..CELL_COUNT)
        .map(|key| client.start_send(Address::<Cell>::new(key), &CellMessage::Start));
    let stimulators = (0..100).map(|key| client.start_send(Address::<Stimulator>::new(key), &()));
    cells.chain(stimulators).collect::<Vec<_>>().iter().try_for_each(|send| send.wait())?;

    let mut series = BTreeMap::<_, Vec<_>>::new();
    for minute in 1..=arguments.warm_up_minutes + arguments.measured_minutes {
        let (step, sizes) = run_minute(&client)?;
        println!("minute {minute}: step {step}, resident MiB {:.1?}", sizes.values());
        for (process_id, size) in sizes.into_iter().filter(|_| minute > arguments.warm_up_minutes) {
            series.entry(process_id).or_default().push(size);
        }
    }
    let report = client.audit()?;
    ensure!(report.is_balanced(), "{report:?}");
    let growths: Vec<_> = series.values().map(|sizes| extrapolate_growth(sizes)).collect();
    println!("{} pairs; relative growth in six hours: {growths:.3?}", report.pair_count);
    ensure!(growths.iter().all(|growth| *growth <= MAX_GROWTH_IN_SIX_HOURS), "memory grows");
    Ok(ExitCode::SUCCESS)
}

/// Receives outputs. Returns the last one's step, and each node's median resident MiB by process id.
fn run_minute(client: &Client) -> Result<(u64, BTreeMap<String, f64>)> {
    let (start, mut step, mut samples) = (Instant::now(), 0, BTreeMap::<_, Vec<_>>::new());
    for second in 1..=60 {
        while start.elapsed().as_secs() < second {
            let output = client.receive()?;
            client.start_acknowledge(output.number)?;
            step = output.decode::<u64>()?;
        }
        for task in fs::read_dir("/proc/self/task")? {
            let children = fs::read_to_string(task?.path().join("children")).unwrap_or_default();
            for process_id in children.split_whitespace() {
                samples
                    .entry(process_id.to_owned())
                    .or_default()
                    .push(read_resident_mib(process_id)?);
            }
        }
    }
    ensure!(!samples.is_empty(), "/proc lists no child process");
    Ok((step, samples.into_iter().map(|(id, sizes)| (id, compute_median(sizes))).collect()))
}

fn read_resident_mib(process_id: &str) -> Result<f64> {
    let status = fs::read_to_string(format!("/proc/{process_id}/status"))?;
    let field = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    Ok(field.context("a node has exited")?.trim().parse::<f64>()? / 1024.0)
}

/// `sizes` has one value for each minute. The slope is the median over all pairs of them.
fn extrapolate_growth(sizes: &[f64]) -> f64 {
    let slopes = (0..sizes.len()).flat_map(|end| {
        (0..end).map(move |start| (sizes[end] - sizes[start]) / (end - start) as f64)
    });
    compute_median(slopes.collect()) * 360.0 / compute_median(sizes.to_vec())
}

fn compute_median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}
