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
mod slowdowns;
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
use faults::{Fault, FaultInjector};
pub use monitor::Metrics;
use monitor::Monitor;
use options::BenchOptions;
pub use report::Report;
use slowdowns::{SlowMachines, enter_network_namespace};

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
    let needs_packet_filters = run.options.faults.iter().any(Fault::needs_packet_filters);
    if needs_packet_filters {
        enter_network_namespace()?;
    }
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
    let (mut cluster, mut injector) = start_local_cluster(run, needs_packet_filters)?;
    let cluster_file = cluster.get_cluster_file().clone();
    let result = supervise_driver(run, &signals, cluster_file, Some((&mut cluster, &mut injector)));
    let has_failed =
        result.as_ref().map_or_else(|error| !error.is::<Interrupted>(), |report| !report.verified);
    // The error for a node that has died includes the log that matters.
    if has_failed && cluster.check_processes().is_ok() {
        print_diagnostic(cluster.format_logs(FAILURE_LOG_LINES));
    }
    result
}

fn start_local_cluster(
    run: &Run,
    needs_packet_filters: bool,
) -> Result<(LocalCluster, FaultInjector)> {
    let options = &run.options;
    let cluster_options = LocalClusterOptions {
        program: run.command_line.clone(),
        node_count: options.nodes as usize,
        nodes_per_machine: options.nodes_per_machine as usize,
        parent_directory: options.data_dir.clone(),
        log_directory: options.log_dir.clone(),
    };
    let mut cluster = LocalCluster::prepare(cluster_options, 0)?;
    let mut slow_machines = SlowMachines::default();
    if needs_packet_filters {
        slow_machines.install_network(&mut cluster)?;
    }
    (0..cluster.get_machine_count()).try_for_each(|machine| cluster.restart(machine))?;
    if cluster.is_in_memory() {
        print_diagnostic("warning: --data-dir is in memory, so the figures exclude fsync");
    }
    run.print_progress(format!(
        "Started {} node processes, as {} machines. Cluster file: {}",
        options.nodes,
        cluster.get_machine_count(),
        cluster.get_cluster_file_path().display()
    ));
    let faults = options.list_faults();
    Ok((cluster, FaultInjector::new(&faults, options.seed, options.duration, slow_machines)))
}

fn supervise_driver(
    run: &Arc<Run>,
    signals: &TerminationSignals,
    cluster_file: ClusterFile,
    mut local: Option<(&mut LocalCluster, &mut FaultInjector)>,
) -> Result<Report> {
    let driver = std::thread::spawn({
        let run = Arc::clone(run);
        move || driver::drive_run(&run, &cluster_file)
    });
    let mut injected_faults = Vec::new();
    while !driver.is_finished() {
        std::thread::sleep(SUPERVISION_INTERVAL);
        if let Some(signal) = signals.poll_signal() {
            bail!(Interrupted(signal));
        }
        let Some((cluster, injector)) = &mut local else { continue };
        cluster.check_processes()?;
        let now = read_clock();
        let window_start = run.mesh.get().map(|mesh| mesh.workload.get_measured_window().start);
        let Some(elapsed) = window_start.and_then(|start| now.checked_sub(start)) else { continue };
        let elapsed = Duration::from_micros(elapsed);
        let targets = run.monitor.lock_metrics().get_fault_targets();
        let fault = injector.inject_due_fault(cluster, elapsed, &targets)?;
        let mut metrics = run.monitor.lock_metrics();
        metrics.slowdowns.record_ends(elapsed.as_secs_f64(), |machine| injector.is_slow(machine));
        if let Some(fault) = fault {
            match fault.kind.get_slowdown().zip(fault.machine) {
                Some((slowdown, machine)) => {
                    let (addresses, resource) =
                        (cluster.get_addresses(machine), slowdown.get_resource());
                    metrics.slowdowns.record_start(machine, addresses, resource, fault.seconds);
                }
                None => metrics.redundancy.record_fault(now, read_clock()),
            }
            run.print_progress(format!("{:6.1} s  *** {fault} ***", fault.seconds));
            injected_faults.push(fault);
            run.has_pending_fault.store(injector.get_pending_fault().is_some(), Ordering::Relaxed);
        }
    }
    let outcome = driver.join().map_err(|_| anyhow!("the driver thread panicked"))??;
    if let Some(fault) = local.and_then(|(_, injector)| injector.get_pending_fault()) {
        bail!(
            "--fault {fault} was not injected: its machine was not running, or the cluster did not recover"
        );
    }
    let mut metrics = run.monitor.lock_metrics();
    metrics.samples.discard_uncommitted(outcome.totals.max_latency, outcome.totals.max_vote_gap);
    Ok(Report::new(outcome, &metrics, injected_faults))
}
