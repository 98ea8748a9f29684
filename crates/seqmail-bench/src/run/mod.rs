//! One benchmark run.
//!
//! The main thread supervises: it owns the local nodes, injects faults and watches for signals. It
//! never waits for the cluster, so it can always clean up. Another thread drives the workload.

mod commanded;
mod driver;
mod failures;
mod faults;
mod monitor;
pub mod options;
mod prober;
mod progress;
mod redundancy;
mod report;
mod samples;
mod timeline;
mod usage;

use std::fmt::Display;
use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use seqmail::ClusterFile;
use seqmail_cli::CommandLine;
use seqmail_cli::local_cluster::{LocalCluster, LocalClusterOptions, TerminationSignals};

use crate::mesh::workload::read_clock;
use driver::Mesh;
pub use driver::Outcome;
use faults::FaultInjector;
pub use monitor::Metrics;
use monitor::Monitor;
use options::BenchOptions;
pub use report::Report;

/// Runs the benchmark and prints its report. The exit status is 0 only if it is verified.
pub fn run_benchmark(options: BenchOptions, command_line: CommandLine) -> Result<u8> {
    options.validate()?;
    let run = Arc::new(Run {
        has_pending_fault: (!options.faults.is_empty()).into(),
        options,
        command_line,
        monitor: Monitor::default(),
        mesh: OnceLock::new(),
    });
    let result = supervise_run(&run);
    if let Some(Interrupted(signal)) = result.as_ref().err().and_then(|e| e.downcast_ref()) {
        return Ok(128 + signal);
    }
    let mut stdout = std::io::stdout();
    match (&result, run.options.json) {
        (Ok(report), true) => writeln!(stdout, "{}", serde_json::to_string(report)?)?,
        (Ok(report), false) => writeln!(stdout, "{report}")?,
        (Err(error), true) => {
            let object = serde_json::json!({"verified": false, "errors": [format!("{error:#}")]});
            writeln!(stdout, "{object}")?;
        }
        (Err(_), false) => {}
    }
    Ok(u8::from(!result?.verified))
}

/// What the supervisor and the driver share.
struct Run {
    options: BenchOptions,
    command_line: CommandLine,
    monitor: Monitor,
    mesh: OnceLock<Mesh>,
    has_pending_fault: AtomicBool,
}

impl Run {
    fn print_progress(&self, line: impl Display) {
        if self.options.progress {
            print_diagnostic(line);
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("interrupted by signal {0}")]
struct Interrupted(u8);

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(5);
/// Lines of each node's log that follow a failure.
const FAILURE_LOG_LINES: usize = 15;

/// Unlike `eprintln`, does not panic once the terminal or the pipe is gone.
fn print_diagnostic(line: impl Display) {
    let _ = writeln!(std::io::stderr(), "{line}");
}

fn supervise_run(run: &Arc<Run>) -> Result<Report> {
    let signals = TerminationSignals::install()?;
    if let Some(path) = &run.options.connect {
        let result = supervise_driver(run, &signals, ClusterFile::load(path)?, None);
        if let (Err(_), Some(mesh)) = (&result, run.mesh.get())
            && let Err(error) = mesh.cancel()
        {
            print_diagnostic(format!("warning: the actors may still be ticking: {error:#}"));
        }
        return result;
    }
    let mut cluster = start_local_cluster(run)?;
    let cluster_file = cluster.get_cluster_file().clone();
    let result = supervise_driver(run, &signals, cluster_file, Some(&mut cluster));
    let has_failed =
        result.as_ref().map_or_else(|error| !error.is::<Interrupted>(), |report| !report.verified);
    // The error for a node that has died includes the log that matters.
    if has_failed && cluster.check_processes().is_ok() {
        print_diagnostic(cluster.format_logs(FAILURE_LOG_LINES));
    }
    result
}

fn start_local_cluster(run: &Run) -> Result<LocalCluster> {
    let options = &run.options;
    let cluster = LocalCluster::start(LocalClusterOptions {
        program: run.command_line.clone(),
        node_count: options.nodes as usize,
        nodes_per_machine: options.nodes_per_machine as usize,
        parent_directory: options.data_dir.clone(),
        log_directory: options.log_dir.clone(),
    })?;
    if cluster.is_in_memory() {
        print_diagnostic("warning: --data-dir is in memory, so the figures exclude fsync");
    }
    run.print_progress(format!(
        "Started {} node processes, as {} machines. Cluster file: {}",
        options.nodes,
        cluster.get_machine_count(),
        cluster.get_cluster_file_path().display()
    ));
    Ok(cluster)
}

fn supervise_driver(
    run: &Arc<Run>,
    signals: &TerminationSignals,
    cluster_file: ClusterFile,
    mut cluster: Option<&mut LocalCluster>,
) -> Result<Report> {
    let driver = std::thread::spawn({
        let run = Arc::clone(run);
        move || driver::drive_run(&run, &cluster_file)
    });
    let mut injector = FaultInjector::new(&run.options.list_faults(), run.options.seed);
    let mut injected_faults = Vec::new();
    while !driver.is_finished() {
        std::thread::sleep(SUPERVISION_INTERVAL);
        if let Some(signal) = signals.poll_signal() {
            bail!(Interrupted(signal));
        }
        let Some(cluster) = cluster.as_deref_mut() else { continue };
        cluster.check_processes()?;
        let now = read_clock();
        let window_start = run.mesh.get().map(|mesh| mesh.workload.get_measured_window().start);
        let Some(elapsed) = window_start.and_then(|start| now.checked_sub(start)) else { continue };
        let elapsed = Duration::from_micros(elapsed);
        let targets = run.monitor.lock_metrics().get_fault_targets();
        if let Some(fault) = injector.inject_due_fault(cluster, elapsed, &targets)? {
            run.monitor.lock_metrics().redundancy.record_fault(now, read_clock());
            run.print_progress(format!("{:6.1} s  *** {fault} ***", fault.seconds));
            injected_faults.push(fault);
            run.has_pending_fault.store(injector.get_pending_fault().is_some(), Ordering::Relaxed);
        }
    }
    let outcome = driver.join().map_err(|_| anyhow!("the driver thread panicked"))??;
    if let Some(fault) = injector.get_pending_fault() {
        bail!(
            "--fault {fault} was not injected: its machine was not running, or the cluster did not recover"
        );
    }
    let mut metrics = run.monitor.lock_metrics();
    metrics.samples.discard_uncommitted(outcome.totals.max_latency, outcome.totals.max_vote_gap);
    Ok(Report::new(outcome, &metrics, injected_faults))
}
