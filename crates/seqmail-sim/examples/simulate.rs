//! Runs simulator seeds: `cargo run --release -p seqmail-sim --example simulate -- --seeds 0..1000`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use clap::Parser;
use rayon::prelude::*;
use seqmail_core::metrics::Work;
use seqmail_sim::{
    SeedReport, Totals, run_checkpoint_seed, run_history_seed, run_long_form_seed, run_rack_seed,
    run_seed, run_step_model_seed, run_step_seed, run_three_copy_seed,
};
use tracing::Level;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WATCHDOG_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Parser)]
#[command(about = "Runs seqmail clusters in a deterministic simulator")]
struct Arguments {
    /// One seed, or a range such as 0..1000.
    #[arg(long, value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Also takes checkpoints, and restores the last one on other machines.
    #[arg(long)]
    checkpoints: bool,
    /// Gives step actors fast voters, tiny inboxes, timers and long turns.
    #[arg(long, conflicts_with = "checkpoints")]
    steps: bool,
    /// Uses keys above 31 bits and payloads above 32 KiB.
    #[arg(long, conflicts_with_all = ["checkpoints", "steps"])]
    long_forms: bool,
    /// Adds, retires, replaces and declares machines, and then starts some on old disks. Also splits
    /// the history by wrong declarations.
    #[arg(long, conflicts_with_all = ["checkpoints", "steps", "long_forms"])]
    histories: bool,
    /// Runs a generated step model, and compares each step with a serial reference.
    #[arg(long, conflicts_with_all = ["checkpoints", "steps", "long_forms", "histories"])]
    step_models: bool,
    /// Uses 6 to 22 machines, and ends with the failure of a rack or of a fifth of them.
    #[arg(long, conflicts_with_all = ["checkpoints", "steps", "long_forms", "histories", "step_models"])]
    racks: bool,
    /// Uses three copies on 5 to 9 machines, and loses the disks of two at once.
    #[arg(long, conflicts_with_all = ["checkpoints", "steps", "long_forms", "histories", "step_models", "racks"])]
    three_copies: bool,
    /// The number of threads. The default is one for each core, or one with --trace.
    #[arg(long)]
    jobs: Option<usize>,
    /// Prints faults and tables (info), or also turns, messages and reads (debug).
    #[arg(long, num_args = 0..=1, default_missing_value = "info", value_name = "LEVEL")]
    trace: Option<Level>,
}

fn main() -> ExitCode {
    let Arguments {
        seeds,
        checkpoints,
        steps,
        long_forms,
        histories,
        step_models,
        racks,
        three_copies,
        jobs,
        trace,
    } = Arguments::parse();
    if let Some(level) = trace {
        let format = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
        format.with_max_level(level).init();
    }
    let thread_count = jobs.unwrap_or(usize::from(trace.is_some()));
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
    pool.build_global().expect("the thread pool starts");
    let is_single = seeds.end - seeds.start == 1;
    let running = Arc::new(Mutex::new(BTreeMap::new()));
    start_watchdog(running.clone());
    let run_watched = |seed| {
        running.lock().unwrap().insert(seed, Instant::now());
        let report = match (checkpoints, steps, long_forms) {
            _ if three_copies => run_three_copy_seed(seed),
            _ if racks => run_rack_seed(seed),
            _ if histories => run_history_seed(seed),
            _ if step_models => run_step_model_seed(seed),
            (true, ..) => run_checkpoint_seed(seed),
            (_, true, _) => run_step_seed(seed),
            (.., true) => run_long_form_seed(seed),
            _ => run_seed(seed),
        };
        running.lock().unwrap().remove(&seed);
        report
    };
    let reports: Vec<_> = seeds
        .par_bridge()
        .map(run_watched)
        .inspect(|report| {
            if is_single || report.result.is_err() {
                println!("{report}");
            }
        })
        .collect();
    print_summary(&reports);
    if reports.iter().all(|report| report.result.is_ok()) {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

/// Names each seed that is stuck inside one call into the core, where no checker can see it.
fn start_watchdog(start_times: Arc<Mutex<BTreeMap<u64, Instant>>>) {
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(WATCHDOG_INTERVAL);
            for (seed, start_time) in start_times.lock().unwrap().iter() {
                if start_time.elapsed() > WATCHDOG_INTERVAL {
                    println!("seed {seed} has run for {:.0?}", start_time.elapsed());
                }
            }
        }
    });
}

fn print_summary(reports: &[SeedReport]) {
    let sum = |get_count: fn(&Totals) -> u64| -> u64 {
        reports.iter().map(|report| get_count(&report.totals)).sum()
    };
    let digest = reports.iter().fold(0, |digest, report| digest ^ report.totals.digest);
    println!(
        "{} of {} seeds passed: {} simulated seconds, {} faults, {} tables, {} deliveries, \
         {} routed, {} direct, {} steps from planes, {} checkpoints, digest {digest:016x}",
        reports.iter().filter(|report| report.result.is_ok()).count(),
        reports.len(),
        sum(|totals| totals.simulated_time.as_millis() as u64) / 1000,
        sum(|totals| totals.fault_count as u64),
        sum(|totals| totals.table_version),
        sum(|totals| totals.delivery_count as u64),
        sum(|totals| totals.work_counts[Work::RoutedDelivery]),
        sum(|totals| totals.work_counts[Work::DirectDelivery]),
        sum(|totals| totals.work_counts[Work::PlaneStep]),
        sum(|totals| totals.checkpoint_count as u64),
    );
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let parse = |part: &str| part.parse::<u64>().map_err(|error| format!("seed {part:?}: {error}"));
    let seeds = match text.split_once("..") {
        Some((start, end)) => parse(start)?..parse(end)?,
        None => parse(text)?..parse(text)?.saturating_add(1),
    };
    if seeds.is_empty() { Err(format!("the range {text} has no seeds")) } else { Ok(seeds) }
}
