//! The launcher's main loop: keeps the nodes and, in turn with the other hosts, the driver running
//! until the launch has an outcome.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::Launch;
use super::lease::{Lease, Terms};
use super::nodes::Nodes;
use super::records::{Outcome, Status, StopRequest};
use super::saved_code::RunCode;
use super::signals::{StopSignals, ignore_stop_signals};
use crate::process::ChildProcess;

pub struct Supervisor<'a> {
    launch: &'a Launch,
    code: RunCode,
    nodes: Nodes,
    lease: Lease,
    /// The term and the process.
    driver: Option<(u32, ChildProcess)>,
    has_requested_stop: bool,
}

impl<'a> Supervisor<'a> {
    pub fn new(launch: &'a Launch, code: RunCode, host: String, nodes: Nodes) -> Result<Self> {
        let timeout = launch.config.get_launch_settings().driver_timeout.0;
        let lease = Lease::new(Terms::open(&launch.directory)?, host, timeout);
        Ok(Self { launch, code, nodes, lease, driver: None, has_requested_stop: false })
    }

    pub fn run(mut self, signals: &mut StopSignals) -> Outcome {
        let mut last_error = String::new();
        let outcome = loop {
            match self.poll(signals) {
                Ok(Some(outcome)) => break outcome,
                Ok(None) => last_error.clear(),
                // The nodes need no shared storage, so they outlast its outage.
                Err(error) if format!("{error:#}") != last_error => {
                    last_error = format!("{error:#}");
                    tracing::warn!("{last_error}; retrying");
                }
                Err(_) => {}
            }
            if signals.is_forced() {
                let message = "this host was stopped by a second SIGINT".to_owned();
                return Outcome { status: Status::Interrupted, message, is_cluster_needed: true };
            }
            thread::sleep(self.launch.get_poll_interval());
        };
        self.wait_for_driver();
        self.nodes.stop();
        if !outcome.is_cluster_needed {
            self.nodes.remove_data();
        }
        outcome
    }

    fn poll(&mut self, signals: &mut StopSignals) -> Result<Option<Outcome>> {
        let Launch { directory, plan, .. } = self.launch;
        let (signal, node_error) = (signals.poll_signal(), self.nodes.poll());
        if let Some(outcome) = directory.read()? {
            return Ok(Some(outcome));
        }
        if let Some(error) = node_error
            && !directory.is_cluster_created(plan)?
        {
            return directory.abort(plan, Status::Failed, error).map(Some);
        }
        if let Some(signal) = signal.filter(|_| !self.has_requested_stop) {
            let reason = format!("a launcher received {signal}");
            if !directory.is_cluster_created(plan)? {
                return directory.abort(plan, Status::Interrupted, reason).map(Some);
            }
            tracing::info!("received {signal}; stopping after a checkpoint");
            directory.publish(&StopRequest { status: Status::Interrupted, reason })?;
            self.has_requested_stop = true;
        }
        if self.driver.is_some() { self.poll_driver() } else { self.poll_lease() }.map(|()| None)
    }

    fn poll_driver(&mut self) -> Result<()> {
        let Some((term, process)) = &mut self.driver else { return Ok(()) };
        if !self.lease.renew(*term)? {
            tracing::info!("another host has taken over the driver");
        } else if let Some(status) = process.poll_exit()? {
            // A driver that succeeds publishes the outcome before it exits.
            if self.launch.directory.read::<Outcome>()?.is_none() {
                self.lease.terms.record_failure(*term, &format!("the driver ended ({status})"))?;
            }
        } else {
            return Ok(());
        }
        self.driver = None;
        Ok(())
    }

    fn poll_lease(&mut self) -> Result<()> {
        let Launch { directory, plan, .. } = self.launch;
        let Some(term) = self.lease.find_vacant_term()? else { return Ok(()) };
        let failures = self.lease.terms.read_failures()?;
        if let Some(failure) = failures.get(MAX_DRIVER_FAILURES - 1) {
            let reason = format!("the driver failed {MAX_DRIVER_FAILURES} times: {failure}");
            let request = directory.publish(&StopRequest { status: Status::Failed, reason })?;
            if let Some(failure) = failures.get(MAX_DRIVER_FAILURES) {
                let message = format!("{}\nNo checkpoint was written: {failure}", request.reason);
                return directory.abort(plan, Status::Failed, message).map(drop);
            }
        }
        if self.lease.claim(term)? {
            match self.start_driver(term) {
                Ok(process) => self.driver = Some((term, process)),
                Err(error) => self.lease.terms.record_failure(term, &format!("{error:#}"))?,
            }
        }
        Ok(())
    }

    fn start_driver(&self, term: u32) -> Result<ChildProcess> {
        tracing::info!(term, "starting the driver on this host");
        let directory = &self.launch.directory;
        let command_line = self.code.get_command_line();
        let mut command = command_line.build_command("drive");
        command.arg("--run-dir").arg(&directory.run_directory);
        command.args([format!("--launch={}", directory.number), format!("--term={term}")]);
        ignore_stop_signals(&mut command);
        ChildProcess::spawn_with_own_output(command)
            .with_context(|| format!("cannot start {}", command_line.executable.display()))
    }

    /// Lets an interpreter flush what the hooks have printed.
    fn wait_for_driver(&mut self) {
        let Some((_, mut process)) = self.driver.take() else { return };
        let start_time = Instant::now();
        while matches!(process.poll_exit(), Ok(None)) && start_time.elapsed() < EXIT_TIMEOUT {
            thread::sleep(Duration::from_millis(5));
        }
    }
}

/// After that many, one more driver only writes a checkpoint. The loss of a host does not count.
const MAX_DRIVER_FAILURES: usize = 3;
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);
