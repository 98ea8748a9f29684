//! The `launch` subcommand: one command that runs an application from its start to its results.
//!
//! Each host runs a launcher, which supervises that host's nodes. The launchers coordinate through
//! files in the run directory. One of them at a time also runs the driver, a process that creates
//! the cluster and calls the application's hooks. `journal/design/launcher.md` explains the design.

pub(crate) mod child_signals;
mod code;
mod disk;
mod driver;
mod driver_output;
mod events;
mod history;
pub(crate) mod hook_gate;
mod hosts;
pub(crate) mod input_log;
mod journal_owner;
mod latest_checkpoint;
mod lease;
mod monitor;
mod node_log;
mod nodes;
mod origin;
mod outage;
mod outcome;
pub(crate) mod output_log;
mod output_sessions;
mod outside_kills;
mod parameters;
pub(crate) mod plots;
mod records;
mod rendezvous;
mod run;
mod saved_code;
mod saved_run;
mod shared_file;
pub(crate) mod signals;
mod simulation;
mod slurm_topology;
mod snapshots;
mod stalls;
mod startup_caches;
mod supervisor;

use std::num::NonZeroU16;
use std::path::{self, Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use seqmail::{Checkpoint, ClusterFile, CodeVersion, CopyCount};

pub(crate) use self::code::check_own_code;
use self::code::{CodeArguments, get_code_record_path};
pub use self::driver::DriveArguments;
pub(crate) use self::events::{LaunchState, RunRecord};
use self::hosts::{HostArguments, Hosts};
use self::nodes::Nodes;
use self::outage::{is_storage_error, start_outage_reporter};
pub use self::outcome::OutcomeArguments;
use self::records::{LaunchDirectory, Outcome, Plan, Status, StopStep};
use self::rendezvous::{Registration, poll_cluster_file};
pub use self::run::{PendingReply, RecordFunction, RecordedCall, Run};
pub(crate) use self::saved_run::{LiveRun, SavedRun};
use self::signals::StopSignals;
pub use self::simulation::Simulation;
use self::snapshots::StepArguments;
use self::supervisor::Supervisor;
use crate::arguments::ConfigPath;
use crate::local_cluster::directory::is_shared;
use crate::process::ports::PortReservation;
use crate::{Config, Program, expand_path};

#[derive(Debug, clap::Args)]
pub struct LaunchArguments {
    /// The run's key, logs, checkpoints and results, on storage that every host shares
    #[arg(long = "run-dir", value_name = "DIRECTORY")]
    run_directory: PathBuf,
    /// Start from the newest checkpoint of the run in that directory, which may have finished.
    /// Without --config, the configuration is that run's
    #[arg(long = "from", value_name = "DIRECTORY")]
    origin_directory: Option<PathBuf>,
    /// Start from that run's snapshot of this step instead, and call `on_fork` there
    #[arg(long = "from-step", value_name = "STEP", requires = "origin_directory")]
    fork_step: Option<u64>,
    #[command(flatten)]
    config: ConfigPath,
    /// Replace a key of the `application` section
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    #[command(flatten)]
    steps: StepArguments,
    #[command(flatten)]
    hosts: HostArguments,
    #[command(flatten)]
    code: CodeArguments,
    /// The parent of the nodes' journals, on a local disk [default: $TMPDIR or /var/tmp; the run
    /// directory for a local cluster]
    #[arg(long = "data-dir", value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// Accept a --data-dir on NFS, Lustre or the like, where two journals are not two copies
    #[arg(long = "allow-shared-file-system")]
    allows_shared_file_system: bool,
    /// The number of node processes on each machine [default: 1]
    #[arg(long, value_name = "COUNT")]
    nodes_per_machine: Option<NonZeroU16>,
    /// The machines that hold each commit: 2, or 3 to survive two lost disks on 5 or more machines
    /// [default: 2, or as in the run's previous launch]
    #[arg(long = "copies", value_name = "COUNT")]
    copy_count: Option<CopyCount>,
    /// The network interface for the nodes' traffic [default: the one of the host's name]
    #[arg(long, value_name = "NAME")]
    interface: Option<String>,
    /// Give up the disks of that launch, and go back to the latest checkpoint or snapshot
    #[arg(long = "abandon", value_name = "LAUNCH")]
    abandoned_launch: Option<u32>,
}

impl LaunchArguments {
    /// Returns the exit status.
    pub(crate) fn run(mut self, program: &Program) -> Result<u8> {
        self.run_directory = path::absolute(&self.run_directory).context("invalid --run-dir")?;
        let signals = StopSignals::install().context("cannot install signal handlers")?;
        let config = self.load_config(program)?;
        self.steps.parse_stop_step(&program.app)?;
        self.steps.parse_snapshot_interval(&program.app)?;
        let (start_time, timeout) = (Instant::now(), config.get_launch_settings().start_timeout.0);
        // Every step can be repeated, as by a launcher that was restarted.
        loop {
            match self.run_launch(program, config.clone(), &signals) {
                Err(error)
                    if is_storage_error(&error)
                        && signals.poll_signal().is_none()
                        && start_time.elapsed() < timeout =>
                {
                    tracing::warn!("{error:#}; retrying");
                    thread::sleep(Duration::from_secs(1));
                }
                result => return result,
            }
        }
    }

    fn load_config(&self, program: &Program) -> Result<Config> {
        let is_derived = self.fork_step.is_some() || !self.config.is_given();
        let Some(source) = self.origin_directory.as_deref().filter(|_| is_derived) else {
            return self.config.load()?.apply_overrides(&self.overrides);
        };
        let previous = origin::read_previous_config(&self.run_directory, source, self.fork_step)?;
        let config = if self.config.is_given() { self.config.load()? } else { previous.clone() };
        let config = config.apply_overrides(&self.overrides)?;
        if self.fork_step.is_some()
            && program.continuation_hook.is_some()
            && program.fork_hook.is_none()
            && let Some(key) = parameters::find_changed_parameter(&previous, &config)
        {
            bail!(
                "application.{key} has changed, and the program has no on_fork hook to send it. \
                 --from-step does not add a call of on_continue"
            );
        }
        Ok(config)
    }

    fn run_launch(&self, program: &Program, config: Config, signals: &StopSignals) -> Result<u8> {
        let mut hosts = self.hosts.resolve()?;
        history::complete_stopped_launch(&self.run_directory)?;
        let data_directory = self.get_literal_directory(&config);
        hosts.restore_first_names(&self.run_directory, data_directory, self.abandoned_launch)?;
        if let Some(number) = self.abandoned_launch {
            snapshots::restore_newest_snapshot(&self.run_directory, number)?;
        }
        let own_code = program.app.get_code().compute_version()?;
        self.check_run(program, &own_code, &config)?;
        origin::import_origin(
            &self.run_directory,
            self.origin_directory.as_deref(),
            self.fork_step,
        )?;
        self.code.end_replaced_launch(&self.run_directory, &own_code)?;
        let (directory, plan) = history::choose_launch(&history::Request {
            run_directory: &self.run_directory,
            hosts: &hosts.names,
            machine_count: hosts.list_machines().len(),
            abandoned_launch: self.abandoned_launch,
            copy_count: self.copy_count,
            origin_directory: self.origin_directory.as_deref(),
        })?;
        let was_stopping = directory.read::<StopStep>()?.is_some();
        let launch_config = self.code.choose_config(&directory, &plan, config.clone())?;
        let launch = Launch::join(directory, plan, &launch_config)?;
        tracing::info!(host = hosts.own_name, "joining {}", launch.directory.get_path().display());

        // A launcher that was started twice fails here, and must leave the launch alone.
        let registered = self.resume_registration(&launch, &hosts, signals)?;
        let code = self.code.choose_code(program, &own_code, &launch, &hosts.own_name);
        let prepared = match (code, registered) {
            (Ok(code), Some(registered)) => Ok((code, registered)),
            // The other hosts may be running.
            (Err(error), Some(_)) if get_code_record_path(&launch.directory).exists() => {
                return Err(error);
            }
            (Ok(code), None) => {
                self.register(program, &launch, &hosts).map(|registered| (code, registered))
            }
            (Err(error), _) => Err(error),
        };
        let outcome = match prepared {
            Ok((code, (registration, _ports))) => match launch.wait_for_cluster_file(signals)? {
                Ok(cluster) => {
                    rendezvous::record_start(&launch.directory, &hosts.own_name)?;
                    let nodes = Nodes::new(
                        &launch,
                        &code,
                        &registration,
                        &cluster,
                        slurm_topology::choose_own_rack(&launch, &hosts)?,
                    )?;
                    let supervisor = Supervisor::new(&launch, code, &hosts, &self.steps)?;
                    start_outage_reporter(cluster)?;
                    supervisor.run(nodes, signals)
                }
                Err(outcome) => outcome,
            },
            Err(error) if is_storage_error(&error) => return Err(error),
            Err(error) => launch.fail_registration(&hosts.own_name, &error, signals)?,
        };
        if outcome.status != Status::Paused || self.is_own_stop(program, &launch)? {
            return Ok(outcome::report_outcome(&launch.directory, &outcome));
        } else if was_stopping && signals.poll_signal().is_none() {
            tracing::info!(
                "completed the stop of an earlier command; resuming from its checkpoint"
            );
            signals.clear_outcome();
            return self.run_launch(program, config, signals);
        }
        // The other hosts run another command, and do not start the next launch.
        let outcome = Outcome { status: Status::Interrupted, ..outcome };
        Ok(outcome::report_outcome(&launch.directory, &outcome))
    }

    /// Whether `launch` has stopped at this command's `--stop-at-step`.
    fn is_own_stop(&self, program: &Program, launch: &Launch) -> Result<bool> {
        let limits = self.steps.parse_stop_step(&program.app)?;
        let own_step = limits.and_then(|limits| limits.into_values().max());
        Ok(launch.directory.read::<StopStep>()?.map(|stop| stop.step) == own_step)
    }

    /// Compares the seed and the parameters with the run's, before anything is changed.
    fn check_run(&self, program: &Program, own_code: &CodeVersion, config: &Config) -> Result<()> {
        let directory = &self.run_directory;
        let latest = directory.exists().then(|| history::find_latest_launch(directory));
        let latest = latest.transpose()?.flatten();
        let source = match &self.origin_directory {
            Some(source) if latest.is_none() && source.exists() => source,
            _ => directory,
        };
        // The seed of an edited program does not matter if the run has its own copy.
        if !self.code.keeps_other_code(source, own_code)? {
            parameters::check_seed(source, program.seed)?;
        }
        let Some((launch, _)) = latest else { return Ok(()) };
        let is_config_used = if self.abandoned_launch == Some(launch.number) {
            Checkpoint::find_newest(launch.get_checkpoint_directory())?.is_some()
        } else if let Some(outcome) = launch.read::<Outcome>()? {
            outcome.status != Status::Finished
        } else if self.code.replaces_latest_launch(directory, own_code)? {
            true
        } else if self.code.is_keeping_code() {
            false
        } else {
            // This command joins the launch, which keeps its configuration.
            return parameters::compare_parameters(&launch.get_config_path(), config);
        };
        if is_config_used && !self.code.is_keeping_code() {
            parameters::check_parameters(directory, config)?;
        }
        Ok(())
    }

    fn resume_registration(
        &self,
        launch: &Launch,
        hosts: &Hosts,
        signals: &StopSignals,
    ) -> Result<Option<Registered>> {
        let cluster_launch = launch.get_cluster_launch();
        let registration = Registration::read(&cluster_launch, &hosts.own_name)?;
        let Some(mut registration) = registration else { return Ok(None) };
        // The run directory may have been copied or moved, with the journals in it.
        if registration.data_directory.file_name() == cluster_launch.get_path().file_name() {
            registration.data_directory = cluster_launch.get_path();
        }
        if (self.get_literal_directory(&launch.config).is_some()
            || !registration.data_directory.exists())
            && let Some(path) = self.get_data_directory(launch)?
        {
            registration.data_directory = path;
        }
        self.check_file_system(launch, &registration.data_directory)?;
        let ports = launch.reserve_ports(&registration, &hosts.own_name, signals)?;
        let address =
            hosts.choose_current_address(&registration.address, self.get_interface(launch))?;
        registration.redirect_nodes(&launch.get_cluster_launch(), &address)?;
        Ok(Some((registration, ports)))
    }

    fn register(&self, program: &Program, launch: &Launch, hosts: &Hosts) -> Result<Registered> {
        let settings = launch.config.get_launch_settings();
        let data_directory = match self.get_data_directory(launch)? {
            Some(path) => path,
            None if hosts.local_machine_count.is_some() && !is_shared(&self.run_directory) => {
                launch.directory.get_path()
            }
            None => disk::choose_default_directory()?,
        };
        let node_count = self.nodes_per_machine.unwrap_or(settings.nodes_per_machine).get().into();
        let machines = hosts.list_own_machines().into_iter();
        let machines: Vec<_> = machines.flat_map(|machine| vec![machine; node_count]).collect();
        self.check_file_system(launch, &data_directory)?;
        disk::check_disk(&data_directory, machines.len(), &launch.config)?;
        let mut registration = Registration {
            application: program.app.get_identity().to_owned(),
            address: hosts.choose_own_address(self.get_interface(launch))?,
            data_directory,
            nodes: Vec::new(),
            leaf_switches: hosts.own_leaf_switches.clone(),
        };
        let ports = registration.add_nodes(machines, settings.get_ports())?;
        registration.publish(&launch.get_cluster_launch(), &hosts.own_name)?;
        Ok((registration, ports))
    }

    fn check_file_system(&self, launch: &Launch, path: &Path) -> Result<()> {
        let is_configured = launch.config.get_launch_settings().allows_shared_file_system;
        Ok(seqmail::check_file_system(path, self.allows_shared_file_system || is_configured)?)
    }

    fn get_interface<'a>(&'a self, launch: &'a Launch) -> Option<&'a str> {
        self.interface.as_deref().or(launch.config.get_launch_settings().interface.as_deref())
    }

    fn get_configured_directory<'a>(&'a self, config: &'a Config) -> Option<&'a Path> {
        self.data_directory.as_deref().or(config.get_launch_settings().data_directory.as_deref())
    }

    /// Only a path without variables tells where existing journals are: `$TMPDIR` may have had
    /// another value when they were created.
    fn get_literal_directory<'a>(&'a self, config: &'a Config) -> Option<&'a Path> {
        let is_literal = |path: &&Path| expand_path(path).is_ok_and(|expanded| expanded == *path);
        self.get_configured_directory(config).filter(is_literal)
    }

    fn get_data_directory(&self, launch: &Launch) -> Result<Option<PathBuf>> {
        let resolve = |path| anyhow::Ok(path::absolute(expand_path(path)?)?);
        self.get_configured_directory(&launch.config)
            .map(resolve)
            .transpose()
            .context("invalid data directory")
    }
}

/// The ports stay reserved while a node is down.
type Registered = (Registration, Vec<PortReservation>);

/// What every process of a launch knows.
struct Launch {
    directory: LaunchDirectory,
    plan: Plan,
    config: Config,
}

impl Launch {
    /// Every process reads the first launcher's copy of the configuration, so that an edit of the
    /// user's file cannot reach some nodes and not others.
    fn join(directory: LaunchDirectory, plan: Plan, config: &Config) -> Result<Self> {
        let path = directory.get_config_path();
        shared_file::publish_text(&path, config.get_text())?;
        let launch = Self { config: Config::load(&path)?, directory, plan };
        if launch.config.get_text() != config.get_text() {
            let path = path.display();
            tracing::warn!("the configuration has changed, but this launch keeps using {path}");
        }
        Ok(launch)
    }

    fn get_cluster_launch(&self) -> LaunchDirectory {
        self.directory.get_cluster_launch(&self.plan)
    }

    /// The launcher of the previous launch on the same disks may still be exiting, so the first one
    /// of `host` in this launch waits for the ports.
    fn reserve_ports(
        &self,
        registration: &Registration,
        host: &str,
        signals: &StopSignals,
    ) -> Result<Vec<PortReservation>> {
        let marker = self.directory.get_path().join(format!("{host}.joined"));
        let (start_time, timeout) =
            (Instant::now(), self.config.get_launch_settings().start_timeout.0);
        if self.plan.cluster_launch == self.directory.number {
            return registration.reserve_ports();
        }
        loop {
            match registration.reserve_ports() {
                Ok(ports) => return shared_file::publish_text(&marker, "").map(|_| ports),
                Err(error)
                    if marker.exists()
                        || signals.poll_signal().is_some()
                        || start_time.elapsed() >= timeout =>
                {
                    return Err(error);
                }
                Err(_) => thread::sleep(self.get_poll_interval()),
            }
        }
    }

    /// Grows with the hosts, so that the file server sees at most 200 polls a second.
    fn get_poll_interval(&self) -> Duration {
        let interval = Duration::from_millis(5 * self.plan.hosts.len().max(10) as u64);
        interval.min(self.config.get_launch_settings().driver_timeout.0 / 4)
    }

    /// Returns the outcome instead if the launch ends first.
    fn wait_for_cluster_file(&self, signals: &StopSignals) -> Result<Result<ClusterFile, Outcome>> {
        let Self { directory, plan, config } = self;
        let (start_time, timeout) = (Instant::now(), config.get_launch_settings().start_timeout.0);
        let (status, message) = loop {
            let missing_hosts = match poll_cluster_file(&self.get_cluster_launch(), &plan.hosts) {
                Ok(Ok(cluster)) => return Ok(Ok(cluster)),
                Ok(Err(missing_hosts)) => missing_hosts.join(","),
                Err(error) if is_storage_error(&error) || directory.is_cluster_created(plan)? => {
                    return Err(error);
                }
                Err(error) => break (Status::Failed, format!("{error:#}")),
            };
            if let Some(outcome) = directory.read()? {
                return Ok(Err(outcome));
            } else if let Some(signal) = signals.poll_signal() {
                break (Status::Interrupted, format!("a launcher received {signal}"));
            } else if start_time.elapsed() > timeout {
                let message = format!(
                    "these hosts did not start within launch.start_timeout ({timeout:?}): \
                     {missing_hosts}. Each must run this command, with {} on shared storage",
                    directory.run_directory.display()
                );
                break (Status::Failed, message);
            }
            thread::sleep(self.get_poll_interval());
        };
        directory.abort(plan, status, message).map(Err)
    }

    /// Ends the launch once every host has joined it. A host that came later would take the outcome
    /// for that of an earlier command, start the next launch, and wait there for its timeout.
    fn fail_registration(
        &self,
        host: &str,
        error: &anyhow::Error,
        signals: &StopSignals,
    ) -> Result<Outcome> {
        let Self { directory, plan, config } = self;
        let message = format!("host {host}: {error:#}");
        rendezvous::publish_error(directory, host, &message)?;
        tracing::error!("{message}");
        let start_time = Instant::now();
        while !rendezvous::have_all_hosts_joined(directory, &plan.hosts)?
            && directory.read::<Outcome>()?.is_none()
            && signals.poll_signal().is_none()
            && start_time.elapsed() < config.get_launch_settings().start_timeout.0
        {
            thread::sleep(self.get_poll_interval());
        }
        directory.abort(plan, Status::Failed, message)
    }
}
