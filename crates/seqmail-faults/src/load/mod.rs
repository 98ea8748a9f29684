//! The workload: client processes, and the supervisor that kills and restarts them.

mod cuts;
mod roles;
mod sender;
mod session;
mod settle;
mod stepper;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use seqmail::{ActorId, Client, ClusterFile};
use seqmail_cli::CommandLine;
use seqmail_cli::local_cluster::ChildProcess;

pub use self::cuts::tolerate_faults;
pub use self::roles::{ClientOptions, Role, run_client};
use self::session::retry_until;
use crate::history::{HistoryWriter, Record};
use crate::worker::{AUDITOR_NAME, WORKER_COUNT, get_worker_id};

#[derive(clap::Args)]
pub struct LoadOptions {
    #[arg(long = "cluster", value_name = "FILE")]
    cluster_path: PathBuf,
    /// Receives the histories. It must be missing or empty
    #[arg(long = "history-dir", value_name = "DIRECTORY")]
    history_directory: PathBuf,
    /// How long the clients send
    #[arg(long = "duration", value_name = "SECONDS")]
    duration_s: u32,
    #[command(flatten)]
    workload: WorkloadOptions,
}

#[derive(Clone, clap::Args)]
pub struct WorkloadOptions {
    /// Client sends per second. Each leads to about five handled messages
    #[arg(long, default_value_t = 3000, value_parser = clap::value_parser!(u32).range(3..))]
    rate: u32,
    /// Selects the faults and the times at which clients are killed
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How long the cluster may take to recover and to deliver its backlog once faults stop
    #[arg(long = "settle-timeout", value_name = "SECONDS", default_value_t = 120)]
    settle_timeout_s: u32,
    /// Use Python actors and clients: the path of `python/faults/fault_workload.py`
    #[arg(long, value_name = "FILE")]
    python_script: Option<PathBuf>,
    /// The interpreter for that script. It needs the seqmail package
    #[arg(long = "python", value_name = "FILE", default_value = "python3")]
    #[arg(requires = "python_script")]
    python_path: PathBuf,
}

impl WorkloadOptions {
    /// Returns the program that has the nodes and the clients.
    pub fn get_program(&self) -> Result<CommandLine> {
        let Some(script) = &self.python_script else {
            return Ok(CommandLine::from_current_executable()?);
        };
        ensure!(script.is_file(), "--python-script {} is not a file", script.display());
        Ok(CommandLine { executable: self.python_path.clone(), arguments: vec![script.into()] })
    }

    pub fn get_settle_timeout(&self) -> Duration {
        Duration::from_secs(self.settle_timeout_s.into())
    }
}

pub fn run_load(options: &LoadOptions) -> Result<()> {
    create_empty_directory(&options.history_directory)?;
    let mut load =
        Load::start(&options.cluster_path, &options.history_directory, &options.workload)?;
    println!("The load is running.");
    let end_time = Instant::now() + Duration::from_secs(options.duration_s.into());
    while Instant::now() < end_time {
        load.supervise_clients()?;
        thread::sleep(POLL_INTERVAL);
    }
    load.finish(&mut || Ok(()))
}

pub fn create_empty_directory(path: &Path) -> Result<()> {
    let entries = fs::create_dir_all(path).and_then(|()| fs::read_dir(path));
    let mut entries = entries.with_context(|| format!("cannot create {}", path.display()))?;
    ensure!(entries.next().is_none(), "directory {} is not empty", path.display());
    Ok(())
}

pub fn list_worker_ids() -> Vec<ActorId> {
    (0..WORKER_COUNT).map(get_worker_id).collect()
}

/// The running clients. Dropping it kills them.
pub struct Load {
    pub kill_count: u32,
    clients: Vec<ClientProcess>,
    cluster_path: PathBuf,
    directory: PathBuf,
    options: WorkloadOptions,
    writer: HistoryWriter,
    random: fastrand::Rng,
}

impl Load {
    pub fn start(cluster_path: &Path, directory: &Path, options: &WorkloadOptions) -> Result<Self> {
        let client = Client::connect_anonymous(&ClusterFile::load(cluster_path)?)?;
        let deadline = Instant::now() + options.get_settle_timeout();
        let states = retry_until(Some(deadline), || client.read_saved_states(list_worker_ids()))?;
        ensure!(
            states.iter().all(Option::is_none),
            "the cluster of {} has handled messages before: create a new one",
            cluster_path.display()
        );
        let create_client = |&(name, role, is_killed)| ClientProcess {
            name,
            role,
            is_killed,
            is_suspended: false,
            process: None,
            process_count: 0,
            next_change: Instant::now(),
        };
        Ok(Self {
            kill_count: 0,
            clients: CLIENTS.iter().map(create_client).collect(),
            cluster_path: cluster_path.to_owned(),
            directory: directory.to_owned(),
            options: options.clone(),
            writer: HistoryWriter::create(directory, "supervisor", 0)?,
            random: fastrand::Rng::with_seed(options.seed),
        })
    }

    /// Kills and starts the clients that are due. Call it every few milliseconds.
    pub fn supervise_clients(&mut self) -> Result<()> {
        for index in 0..self.clients.len() {
            let client = &mut self.clients[index];
            let is_due = Instant::now() >= client.next_change;
            if let Some(process) = &mut client.process {
                if let Some(status) = process.poll_exit()? {
                    let reason = format!("client {} ended unexpectedly ({status})", client.name);
                    self.writer.append(Record::Failed { reason });
                    self.writer.flush()?;
                } else if is_due && client.is_killed {
                    self.kill_count += 1;
                } else {
                    continue;
                }
                client.process = None;
                client.next_change = Instant::now() + draw_duration(&mut self.random, 10, 3000);
            } else if is_due && !client.is_suspended {
                self.start_client(index)?;
            }
        }
        Ok(())
    }

    /// Kills the selected clients. They start again after `resume_clients`.
    pub fn suspend_clients(&mut self, is_selected: impl Fn(Role) -> bool) {
        for client in self.clients.iter_mut().filter(|client| is_selected(client.role)) {
            (client.process, client.is_suspended) = (None, true);
        }
    }

    pub fn resume_clients(&mut self) {
        for client in &mut self.clients {
            (client.next_change, client.is_suspended) = (Instant::now(), false);
        }
    }

    /// Starts the workload's `restore` subcommand.
    pub fn start_restore(
        &self,
        checkpoint_directory: &Path,
        copy_count: seqmail::CopyCount,
    ) -> Result<ChildProcess> {
        let mut command = self.options.get_program()?.build_command("restore");
        command.arg("--cluster").arg(&self.cluster_path).arg(checkpoint_directory);
        command.arg(format!("--copies={copy_count}"));
        spawn_process(command, &self.directory, "restore")
    }

    /// Stops the clients, waits for the backlog, and records the final states and outputs.
    /// `check_abort` is called while waiting.
    pub fn finish(mut self, check_abort: &mut dyn FnMut() -> Result<()>) -> Result<()> {
        let deadline = Instant::now() + self.options.get_settle_timeout();
        self.stop_clients(deadline, check_abort)?;
        let result = match self.options.python_script {
            Some(_) => self.settle_in_python(check_abort),
            None => settle::record_final_state(&mut self, check_abort),
        };
        if let Err(error) = &result {
            self.writer.append(Record::Failed { reason: format!("{error:#}") });
        }
        self.writer.flush().and(result)
    }

    fn settle_in_python(&self, check_abort: &mut dyn FnMut() -> Result<()>) -> Result<()> {
        let clients: Vec<_> = (self.clients.iter().filter(|client| client.role.has_session()))
            .map(|client| (client.name, client.role.get_name(), client.process_count))
            .collect();
        let mut command = self.options.get_program()?.build_command("settle");
        command.arg(&self.cluster_path).arg(&self.directory);
        command.args([self.options.settle_timeout_s.to_string(), serde_json::to_string(&clients)?]);
        let mut process = spawn_process(command, &self.directory, "settle")?;
        // At its own timeout, the script still records the final states.
        let deadline = Instant::now() + self.options.get_settle_timeout() + Duration::from_secs(30);
        let status = wait_for_exit(&mut process, deadline, check_abort)?;
        ensure!(status.is_some_and(|status| status.success()), "no final state: see settle.log");
        Ok(())
    }

    fn start_client(&mut self, index: usize) -> Result<()> {
        let client = &mut self.clients[index];
        let program = match client.role {
            Role::Checkpointer => CommandLine::from_current_executable()?,
            _ => self.options.get_program()?,
        };
        let mut command = program.build_command("client");
        command.args([client.name, &client.role.get_name()]);
        command.arg(&self.cluster_path).arg(&self.directory);
        command.args([client.process_count, self.options.rate / 3].map(|value| value.to_string()));
        client.process = Some(spawn_process(command, &self.directory, client.name)?);
        client.process_count += 1;
        client.next_change = Instant::now() + draw_duration(&mut self.random, 200, 30_000);
        Ok(())
    }

    fn stop_clients(
        &mut self,
        deadline: Instant,
        check_abort: &mut dyn FnMut() -> Result<()>,
    ) -> Result<()> {
        for process in self.clients.iter_mut().filter_map(|client| client.process.as_mut()) {
            process.close_stdin();
        }
        for client in &mut self.clients {
            let Some(mut process) = client.process.take() else { continue };
            let reason = match wait_for_exit(&mut process, deadline, check_abort)? {
                Some(status) if status.success() => continue,
                Some(status) => format!("client {} failed ({status})", client.name),
                None => format!("client {} made no progress after the faults", client.name),
            };
            self.writer.append(Record::Failed { reason });
        }
        Ok(())
    }
}

/// Draws a duration whose logarithm is uniform, so that every time scale occurs.
pub fn draw_duration(random: &mut fastrand::Rng, min_ms: u32, max_ms: u32) -> Duration {
    let (min_ms, max_ms) = (f64::from(min_ms), f64::from(max_ms));
    Duration::from_secs_f64(min_ms * (max_ms / min_ms).powf(random.f64()) / 1000.0)
}

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Name, role, and whether it is killed. Restarts would hide a client that is stuck for good, so
/// some clients never restart.
const CLIENTS: [(&str, Role, bool); 9] = [
    (AUDITOR_NAME, Role::Auditor, true),
    ("steady-sender", Role::Sender, false),
    ("killed-sender", Role::Sender, true),
    ("fenced-sender", Role::Fencer, true),
    ("steady-requester", Role::Requester, false),
    ("killed-requester", Role::Requester, true),
    ("reader", Role::Reader, false),
    ("stepper", Role::Stepper, false),
    ("checkpointer", Role::Checkpointer, false),
];

struct ClientProcess {
    name: &'static str,
    role: Role,
    is_killed: bool,
    is_suspended: bool,
    process: Option<ChildProcess>,
    process_count: u32,
    next_change: Instant,
}

fn spawn_process(command: Command, directory: &Path, name: &str) -> Result<ChildProcess> {
    ChildProcess::spawn_with_log(command, &directory.join(format!("{name}.log")))
}

/// Returns `None` if the process still runs at `deadline`.
fn wait_for_exit(
    process: &mut ChildProcess,
    deadline: Instant,
    check_abort: &mut dyn FnMut() -> Result<()>,
) -> Result<Option<ExitStatus>> {
    while process.poll_exit()?.is_none() && Instant::now() < deadline {
        check_abort()?;
        thread::sleep(POLL_INTERVAL);
    }
    Ok(process.poll_exit()?)
}
