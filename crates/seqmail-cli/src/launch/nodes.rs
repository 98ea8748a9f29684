//! Runs one host's node processes, and restarts those that exit.

use std::fs::{self, DirBuilder};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use seqmail::ClusterFile;

use super::Launch;
use super::code::get_code_record_path;
use super::journal_owner::{JournalClaim, claim_journals};
use super::node_log::NodeLog;
use super::outside_kills::KillClassifier;
use super::rendezvous::Registration;
use super::saved_code::RunCode;
use super::signals::ignore_stop_signals;
use crate::node::REFUSED_PROGRAM_EXIT_STATUS;
use crate::process::{CRASH_LOG_LINES, ChildProcess};

/// Dropping it kills the nodes.
pub struct Nodes {
    nodes: Vec<SupervisedNode>,
    rack: Option<String>,
    code: RunCode,
    code_record_path: PathBuf,
    cluster_path: PathBuf,
    config_path: PathBuf,
    journal_claim: JournalClaim,
}

/// A node keeps failing. It is still restarted.
pub struct PersistentError {
    pub message: String,
    /// Its data directory refuses the program.
    pub is_permanent: bool,
}

impl Nodes {
    pub fn new(
        launch: &Launch,
        code: &RunCode,
        registration: &Registration,
        cluster: &ClusterFile,
        rack: Option<String>,
    ) -> Result<Self> {
        let journal_claim = claim_journals(&launch.get_cluster_launch(), registration, cluster)?;
        let log_directory = launch.directory.get_path().join("logs");
        let entries = registration.nodes.iter().zip(registration.list_addresses());
        let nodes = entries.map(|(entry, address)| {
            let name = format!("{}-{}", entry.machine, entry.port);
            let directory_name = entry.format_directory_name(cluster);
            Ok(SupervisedNode {
                process: None,
                address,
                machine: entry.machine.clone(),
                data_directory: registration.data_directory.join(directory_name),
                log: NodeLog::start(log_directory.join(format!("{name}.log")))?,
                start_time: Instant::now(),
                failure_count: 0,
                kill_classifier: KillClassifier::default(),
            })
        });
        Ok(Self {
            nodes: nodes.collect::<Result<_>>()?,
            rack,
            code: code.clone(),
            code_record_path: get_code_record_path(&launch.directory),
            cluster_path: launch.get_cluster_launch().get_cluster_path(),
            config_path: launch.directory.get_config_path(),
            journal_claim,
        })
    }

    /// Starts the nodes that are due.
    pub fn poll(&mut self) -> Option<PersistentError> {
        let mut persistent_error = None;
        for index in 0..self.nodes.len() {
            let (error, is_permanent) = match self.poll_node(index) {
                Ok(None) => continue,
                Ok(Some(status)) => (
                    anyhow!("ended ({status})"),
                    status.code() == Some(REFUSED_PROGRAM_EXIT_STATUS),
                ),
                Err(error) => (error, false),
            };
            let node = &mut self.nodes[index];
            let delay = node.schedule_restart();
            let error = format!("node {}: {error:#}", node.address);
            tracing::warn!(log = %node.log.path.display(), "{error}; restarting in {delay:?}");
            // Also keeps the output of the next process after that of this one.
            let log = node.log.take_tail(CRASH_LOG_LINES);
            if is_permanent || node.failure_count >= MAX_START_ATTEMPTS {
                let message = format!("{error}. Its log ends with:\n{log}");
                persistent_error = Some(PersistentError { message, is_permanent });
            }
        }
        persistent_error
    }

    pub fn stop(&mut self) {
        ChildProcess::kill_all(self.nodes.iter_mut().filter_map(|node| node.process.take()));
        self.nodes.iter_mut().for_each(|node| node.log.wait_until_written());
    }

    pub fn remove_data(&self) {
        let paths = self.nodes.iter().map(|node| &node.data_directory);
        if !self.journal_claim.may_delete {
            for path in paths {
                let path = path.display();
                tracing::warn!("keeping {path}: delete it unless a copy of this run needs it");
            }
            return;
        }
        for path in paths {
            match fs::remove_dir_all(path) {
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    tracing::warn!(%error, "cannot remove {}", path.display());
                }
                _ => {}
            }
        }
        // Without journals, a record that remains has no effect.
        let _ = self.journal_claim.owner_path.as_ref().map(fs::remove_file);
    }

    /// Returns the status of a process that has exited.
    fn poll_node(&mut self, index: usize) -> Result<Option<ExitStatus>> {
        let node = &mut self.nodes[index];
        if let Some(process) = &mut node.process {
            let status = process.poll_exit()?;
            if status.is_some_and(|status| node.kill_classifier.is_outside_kill(status))
                && let Err(error) = seqmail::record_outside_kill(&node.data_directory)
            {
                tracing::warn!(%error, "the kill of node {} counts against its turns", node.address);
            }
            return Ok(status);
        } else if Instant::now() < node.start_time {
            return Ok(None);
        }
        // The journal holds the actors' states, and its parent may be open to every user.
        (DirBuilder::new().recursive(true).mode(0o700).create(&node.data_directory))
            .with_context(|| format!("cannot create {}", node.data_directory.display()))?;
        let mut command = self.code.get_command_line().build_node_command(
            &self.cluster_path,
            &node.data_directory,
            &node.address,
            &node.machine,
        );
        command.args(self.rack.iter().map(|rack| format!("--rack={rack}")));
        command.arg("--config").arg(&self.config_path);
        command.arg("--code-record").arg(&self.code_record_path);
        ignore_stop_signals(&mut command);
        let executable = PathBuf::from(command.get_program());
        node.kill_classifier = KillClassifier::new();
        let process = ChildProcess::spawn(command, node.log.open_pipe()?);
        node.process =
            Some(process.with_context(|| format!("cannot start {}", executable.display()))?);
        Ok(None)
    }
}

const MAX_START_ATTEMPTS: u32 = 3;
const MIN_RESTART_DELAY: Duration = Duration::from_millis(100);
/// A node that ran for this long is restarted after the shortest delay again.
const MAX_RESTART_DELAY: Duration = Duration::from_secs(30);

struct SupervisedNode {
    process: Option<ChildProcess>,
    address: String,
    machine: String,
    data_directory: PathBuf,
    log: NodeLog,
    /// When the process started, or is to start.
    start_time: Instant,
    /// The consecutive exits.
    failure_count: u32,
    kill_classifier: KillClassifier,
}

impl SupervisedNode {
    fn schedule_restart(&mut self) -> Duration {
        if self.start_time.elapsed() >= MAX_RESTART_DELAY {
            self.failure_count = 0;
        }
        let factor = 2_u32.saturating_pow(self.failure_count);
        let delay = MIN_RESTART_DELAY.saturating_mul(factor).min(MAX_RESTART_DELAY);
        self.process = None;
        self.start_time = Instant::now() + delay;
        self.failure_count += 1;
        delay
    }
}
