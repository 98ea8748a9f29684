//! The driver's background threads. They end the process while a hook may be blocked.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{mem, process, thread};

use anyhow::{Result, ensure};
use seqmail::{ActorFault, ActorId, App, Client, ClusterStatus, NodeReport};

use super::Launch;
use super::driver::Driver;
use super::history::describe_abandoning;
use super::hook_gate::{HookHold, end_signal_hold};
use super::records::{Status, StopRequest};
use super::rendezvous::read_host_start;
use super::signals::STOP_TIMEOUT;
use super::stalls::StallMonitor;
use crate::status::{check_serving, describe_unknown_step};

/// Turns a run that cannot finish into a failure, so that it does not use up its allocation.
pub struct Monitor {
    driver: Arc<Driver>,
    client: Client,
    /// When each current fault was first seen.
    fault_times: BTreeMap<ActorId, Instant>,
    /// When every shard was last seen serving.
    serving_time: Instant,
    /// The hosts that the cluster waits for, and that the user has not declared lost.
    awaited_hosts: BTreeSet<String>,
    /// The start of each host that the user has declared lost, until it is known to have returned.
    lost_hosts: BTreeMap<String, String>,
}

impl Monitor {
    pub fn start(driver: Arc<Driver>) -> Result<()> {
        let client = Client::connect_anonymous(&driver.cluster)?;
        client.set_timeout(STATUS_INTERVAL * 5);
        let (fault_times, serving_time) = (BTreeMap::new(), Instant::now());
        let awaited_hosts = BTreeSet::new();
        let add_host = |start: &String| Some((start.split_once('=')?.0.to_owned(), start.clone()));
        let lost_hosts = driver.lost_hosts.iter().filter_map(add_host).collect();
        let monitor = Self {
            driver: driver.clone(),
            client,
            fault_times,
            serving_time,
            awaited_hosts,
            lost_hosts,
        };
        spawn_final_task("seqmail-monitor", driver, move |_| monitor.watch_cluster())
    }

    fn watch_cluster(mut self) -> Result<()> {
        let timeout = self.driver.launch.config.get_launch_settings().suspension_timeout.0;
        let mut stalls = StallMonitor::new(timeout, self.driver.get_client_backlog_bytes()?);
        loop {
            let status = self.client.get_status()?;
            let launch = &self.driver.launch;
            end_signal_hold(STOP_TIMEOUT, || {
                matches!(launch.directory.read::<StopRequest>(), Ok(None))
            });
            // An answering node has read its journal, so it would have a table.
            if status.table.is_none() && status.nodes.iter().all(has_empty_disk) {
                let message = format!(
                    "the cluster was created, but the data directories of all nodes are empty; \
                     check --data-dir. {}",
                    describe_abandoning(&launch.directory)
                );
                return launch.directory.abort(&launch.plan, Status::Failed, message).map(drop);
            }
            if let Some(message) = describe_lost_commits(&status, launch.directory.number) {
                self.driver.events.copy_events();
                return launch.directory.abort(&launch.plan, Status::Failed, message).map(drop);
            }
            self.handle_awaited_hosts(&status)?;
            stalls.report_stalls(&status, &self.driver.app);
            self.check_availability(&status)?;
            let Driver { launch, app, hook_activity, .. } = &*self.driver;
            let client_timeout = launch.config.get_launch_settings().client_timeout.0;
            let deadlock = hook_activity.describe_deadlock(&status, app, client_timeout);
            if let Some(reason) = self.find_lasting_fault(&status).or(deadlock) {
                self.driver
                    .launch
                    .directory
                    .publish(&StopRequest { status: Status::Failed, reason })?;
            }
            thread::sleep(STATUS_INTERVAL);
        }
    }

    /// Repeats the user's declaration while the cluster waits for those hosts, and reports the others.
    fn handle_awaited_hosts(&mut self, status: &ClusterStatus) -> Result<()> {
        let (members, awaited_nodes) = (status.list_members(), status.list_awaited_nodes());
        // The disks of a host that has returned may hold commits that the user did not give up.
        for (_, member) in members.iter().filter(|(node_id, _)| status.has_answer_from(**node_id)) {
            self.lost_hosts.remove(&member.machine);
        }
        for (host, start) in self.lost_hosts.clone() {
            if !awaited_nodes.is_empty()
                && read_host_start(&self.driver.launch.directory, &host)? != start
            {
                self.lost_hosts.remove(&host);
            }
        }
        let (lost, others): (Vec<_>, Vec<_>) = (awaited_nodes.into_iter())
            .filter_map(|node_id| Some((node_id, members.get(&node_id)?.machine.clone())))
            .partition(|(_, machine)| self.lost_hosts.contains_key(machine));
        // A node that runs and has not answered may be the awaited one.
        let is_advisable = !others.is_empty() && status.list_unresponsive_addresses().is_empty();
        let others = others.into_iter().filter(|_| is_advisable);
        let awaited_hosts = others.map(|(_, machine)| machine).collect();
        if mem::replace(&mut self.awaited_hosts, awaited_hosts) != self.awaited_hosts {
            let advice = self.describe_awaited_hosts().inspect(|advice| tracing::warn!("{advice}"));
            *self.driver.lock_failure_advice() = advice;
        }
        let (node_ids, hosts): (Vec<_>, BTreeSet<_>) = lost.into_iter().unzip();
        if node_ids.is_empty() {
            return Ok(());
        }
        tracing::warn!(
            ?hosts,
            "the cluster waits for hosts of --declare-lost; declaring them lost"
        );
        let addresses = Vec::from_iter(status.list_declared_addresses());
        if let Err(error) = self.client.declare_lost_with_addresses(&node_ids, &addresses) {
            tracing::warn!("{error}; retrying");
        }
        Ok(())
    }

    fn describe_awaited_hosts(&self) -> Option<String> {
        let join = |hosts: BTreeSet<&String>| {
            Vec::from_iter(hosts.into_iter().map(String::as_str)).join(",")
        };
        (!self.awaited_hosts.is_empty()).then(|| {
            format!(
                "the cluster waits for {}. Launch there too, or if those disks are gone for good, \
                 launch on the other hosts with `--declare-lost {}`",
                join(self.awaited_hosts.iter().collect()),
                join(self.awaited_hosts.iter().chain(self.lost_hosts.keys()).collect())
            )
        })
    }

    /// Fails also if only this host is cut off, so that another takes over.
    fn check_availability(&mut self, status: &ClusterStatus) -> Result<()> {
        let Err(cause) = check_serving(status) else {
            self.serving_time = Instant::now();
            return Ok(());
        };
        let timeout = self.driver.launch.config.get_launch_settings().client_timeout.0;
        ensure!(
            self.serving_time.elapsed() < timeout,
            "the cluster was unavailable for launch.client_timeout ({timeout:?}): {cause}"
        );
        Ok(())
    }

    fn find_lasting_fault(&mut self, status: &ClusterStatus) -> Option<String> {
        let faults = describe_faults(status, &self.driver.app);
        self.fault_times.retain(|actor, _| faults.contains_key(actor));
        let timeout = self.driver.launch.config.get_launch_settings().suspension_timeout.0;
        let mut lasting_fault = None;
        for (actor, description) in faults {
            let first_time = self.fault_times.entry(actor).or_insert_with(Instant::now);
            if first_time.elapsed() >= timeout {
                lasting_fault.get_or_insert(description);
            }
        }
        lasting_fault
    }
}

const STATUS_INTERVAL: Duration = Duration::from_secs(1);

pub fn start_checkpoints(driver: Arc<Driver>) -> Result<()> {
    spawn_final_task("seqmail-checkpoints", driver, write_checkpoints)
}

/// Writes the periodic checkpoints until the last one is requested.
fn write_checkpoints(driver: &Driver) -> Result<()> {
    let Launch { directory, config, .. } = &driver.launch;
    let interval = config.get_launch_settings().checkpoint_interval.0;
    let mut checkpoint_time = Instant::now();
    let mut delay = interval.saturating_sub(measure_checkpoint_age(driver).unwrap_or_default());
    loop {
        // The launcher reports an outage of the shared storage.
        if let Ok(Some(request)) = directory.read() {
            let hold = HookHold::start();
            driver.stop(request)?;
            // The published files are links to the hooks' files, so no hook may run until the exit.
            mem::forget(hold);
            return Ok(());
        }
        // A checkpoint stores the result files, which a new driver must first take over.
        if checkpoint_time.elapsed() >= delay && driver.results.is_current() {
            if let Err(error) = write_periodic_checkpoint(driver) {
                tracing::warn!("a periodic checkpoint failed: {error:#}");
            }
            (checkpoint_time, delay) = (Instant::now(), interval);
        }
        thread::sleep(Duration::from_millis(50));
    }
}

/// Returns the time since an earlier driver's periodic checkpoint, or else since the launch's start.
/// Without it, drivers that each last less than `checkpoint_interval` would never write one.
fn measure_checkpoint_age(driver: &Driver) -> Option<Duration> {
    let directory = &driver.launch.directory;
    let paths = [directory.get_periodic_record_path(), directory.get_config_path()];
    let metadata = paths.iter().find_map(|path| path.metadata().ok());
    metadata.filter(|_| driver.term > 1)?.modified().ok()?.elapsed().ok()
}

fn write_periodic_checkpoint(driver: &Driver) -> Result<()> {
    // A cut that started during the final one would take a higher number.
    let _guard = driver.lock_ending();
    if driver.launch.directory.has_ended()? {
        return Ok(());
    }
    let checkpoint = (driver.results.store_checkpoint_files(None))
        .and_then(|earlier_files| driver.replace_checkpoint(Some(&earlier_files)))
        .inspect_err(|_| driver.results.remove_unused_chunks())?;
    tracing::info!("wrote {}", checkpoint.get_path().display());
    let app = &driver.app;
    if let Some(reason) = app.find_omitted_contribution(|| checkpoint.measure_backlog(app))? {
        driver.launch.directory.publish(&StopRequest { status: Status::Failed, reason })?;
    }
    Ok(())
}

/// Exits the process when `task` returns.
pub fn spawn_final_task(
    name: &str,
    driver: Arc<Driver>,
    task: impl FnOnce(&Driver) -> Result<()> + Send + 'static,
) -> Result<()> {
    thread::Builder::new().name(name.to_owned()).spawn(move || {
        let result = task(&driver).or_else(|error| driver.record_failure(error));
        let Err(error) = result else { process::exit(0) };
        let _ = writeln!(io::stderr(), "error: {error:#}");
        process::exit(1)
    })?;
    Ok(())
}

/// No checkpoint is possible then, since a restore would forget the loss.
fn describe_lost_commits(status: &ClusterStatus, launch_number: u32) -> Option<String> {
    let recovery = &status.table.as_ref()?.recovery;
    let cause = match recovery.diverged_nodes.values().find(|divergence| divergence.is_failure()) {
        Some(divergence) => divergence.to_string(),
        None => {
            let [earlier, later] = status.list_conflicts().pop_first()?;
            // A node of the earlier generation finds the conflict before any table records it.
            let members = status.list_members();
            let nodes = status.nodes.iter().flat_map(|node| &node.status);
            let mut nodes = nodes.filter(|node| {
                node.get_generation() == earlier && node.conflicting_generations.contains(&later)
            });
            let member = nodes.find_map(|node| members.get(&node.node_id))?;
            format!("machine {} has commits that generation {later} lacks", member.machine)
        }
    };
    Some(format!(
        "data is lost: {cause}.\nThe run cannot continue from its disks, because its input and \
         results may belong to either history. Delete any checkpoint and snapshot written since the \
         wrong declaration of a lost machine, and repeat the command with `--abandon {launch_number}`."
    ))
}

fn has_empty_disk(node: &NodeReport) -> bool {
    node.status.as_ref().is_some_and(|status| status.table_version == 0)
}

/// Returns a description for each actor that has a fault.
pub fn describe_faults(status: &ClusterStatus, app: &App) -> BTreeMap<ActorId, String> {
    let describe = |fault: &ActorFault| match *fault {
        ActorFault::Suspended { actor, ref error } => {
            (actor, format!("actor {} is suspended: {error}", app.format_address(actor)))
        }
        ActorFault::UnknownStep { actor } => {
            (actor, describe_unknown_step(&app.format_address(actor)))
        }
        ActorFault::SequenceGap { sender, recipient, expected, .. } => {
            let [from, to] = [sender, recipient].map(|actor| app.format_address(actor));
            (recipient, format!("message {expected} from {from} to {to} is lost"))
        }
    };
    let shards = status.nodes.iter().flat_map(|node| &node.status).flat_map(|node| &node.shards);
    let faults = shards.flat_map(|shard| &shard.faults);
    faults.filter(|fault| !fault.is_transient()).map(describe).collect()
}
