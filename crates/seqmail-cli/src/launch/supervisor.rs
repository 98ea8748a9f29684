//! The launcher's main loop: keeps the nodes and, in turn with the other hosts, the driver running
//! until the launch has an outcome.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::Launch;
use super::driver_output::DriverOutput;
use super::hosts::Hosts;
use super::lease::{Lease, Terms};
use super::nodes::{Nodes, PersistentError};
use super::outage::{OUTAGE_EXIT_STATUS, report_outage};
use super::records::{Outcome, Status, StopRequest};
use super::rendezvous::read_host_start;
use super::saved_code::RunCode;
use super::signals::{StopSignals, ignore_stop_signals};
use super::snapshots::StepArguments;
use crate::process::ChildProcess;

pub struct Supervisor<'a> {
    launch: &'a Launch,
    code: RunCode,
    lease: Lease,
    /// From `--declare-lost` of this launcher's command, each as `read_host_start` returned it then.
    lost_hosts: Vec<String>,
    steps: &'a StepArguments,
    /// The term and the process.
    driver: Option<(u32, ChildProcess)>,
    driver_output: DriverOutput,
    has_requested_stop: bool,
    /// When the run directory last returned an error.
    error_time: Option<Instant>,
    /// When the driver started, and when it is replaced after an outage has ended it.
    start_time: Instant,
    restart_time: Option<Instant>,
    restart_delay: Duration,
    /// The storage error of this host's last driver, until its successor has run for a while.
    driver_outage: Option<String>,
}

impl<'a> Supervisor<'a> {
    pub fn new(
        launch: &'a Launch,
        code: RunCode,
        hosts: &Hosts,
        steps: &'a StepArguments,
    ) -> Result<Self> {
        let timeout = launch.config.get_launch_settings().driver_timeout.0;
        let lost_hosts =
            hosts.lost_names.iter().map(|host| read_host_start(&launch.directory, host));
        Ok(Self {
            launch,
            code,
            lease: Lease::new(Terms::open(&launch.directory)?, hosts.own_name.clone(), timeout),
            lost_hosts: lost_hosts.collect::<Result<_>>()?,
            steps,
            driver: None,
            driver_output: DriverOutput::start().context("cannot relay the driver's output")?,
            has_requested_stop: false,
            error_time: None,
            start_time: Instant::now(),
            restart_time: None,
            restart_delay: MIN_RESTART_DELAY,
            driver_outage: None,
        })
    }

    /// The nodes have their own thread, because any call to the run directory can hang.
    pub fn run(mut self, mut nodes: Nodes, signals: &StopSignals) -> Outcome {
        let (node_error, (stop_sender, stop)) = (Mutex::new(None), mpsc::channel::<()>());
        let lock_node_error = || node_error.lock().unwrap_or_else(PoisonError::into_inner);
        let outcome = thread::scope(|scope| {
            let (nodes, _stop_sender) = (&mut nodes, stop_sender);
            scope.spawn(move || {
                loop {
                    if let Some(error) = nodes.poll() {
                        *lock_node_error() = Some(error);
                    }
                    if stop.recv_timeout(NODE_POLL_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                        return;
                    }
                }
            });
            self.wait_for_outcome(signals, || lock_node_error().take())
        });
        signals.report_outcome();
        self.wait_for_driver();
        nodes.stop();
        if !outcome.is_cluster_needed {
            nodes.remove_data();
        }
        self.driver_output.wait_until_written(signals);
        outcome
    }

    fn wait_for_outcome(
        &mut self,
        signals: &StopSignals,
        take_node_error: impl Fn() -> Option<PersistentError>,
    ) -> Outcome {
        let mut warning_time: Option<Instant> = None;
        loop {
            let poll_time = Instant::now();
            match self.poll(signals, take_node_error()) {
                Ok(Some(outcome)) => return outcome,
                Ok(None) if poll_time.elapsed() < SLOW_POLL_TIME => {}
                Ok(None) => self.lease.discount_outage(poll_time.elapsed()),
                // The nodes need no shared storage, so they outlast its outage.
                Err(error) => {
                    if !self.is_in_outage()
                        || warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL)
                    {
                        warning_time = Some(Instant::now());
                        tracing::warn!("{error:#}; retrying while the nodes keep running");
                    }
                    if self.driver.is_some() {
                        report_outage(format!("{error:#}"));
                    }
                    self.error_time = Some(Instant::now());
                    self.lease.discount_outage(Duration::MAX);
                }
            }
            self.driver_outage.iter().cloned().for_each(report_outage);
            thread::sleep(self.launch.get_poll_interval());
        }
    }

    /// A process that fails meanwhile may only have been unable to read its files.
    fn is_in_outage(&self) -> bool {
        self.error_time.is_some_and(|time| time.elapsed() < OUTAGE_MARGIN)
    }

    fn poll(
        &mut self,
        signals: &StopSignals,
        node_error: Option<PersistentError>,
    ) -> Result<Option<Outcome>> {
        let (Launch { directory, plan, .. }, signal) = (self.launch, signals.poll_signal());
        if let Some(outcome) = directory.read()? {
            return Ok(Some(outcome));
        }
        if let Some(error) = node_error.filter(|_| !self.is_in_outage())
            && (error.is_permanent || !directory.is_cluster_created(plan)?)
        {
            return directory.abort(plan, Status::Failed, error.message).map(Some);
        }
        if let Some(signal) = signal.filter(|_| !self.has_requested_stop) {
            let reason = format!("a launcher received {signal}");
            if !directory.is_cluster_created(plan)? {
                return directory.abort(plan, Status::Interrupted, reason).map(Some);
            }
            directory.publish(&StopRequest { status: Status::Interrupted, reason })?;
            tracing::info!("received {signal}; stopping after a checkpoint");
            self.has_requested_stop = true;
        }
        if signal.is_some() {
            directory.check_storage()?;
            signals.report_progress();
        }
        if self.driver.is_some() { self.poll_driver() } else { self.poll_lease() }.map(|()| None)
    }

    fn poll_driver(&mut self) -> Result<()> {
        let Some((term, process)) = &mut self.driver else { return Ok(()) };
        if !self.lease.renew(*term)? {
            tracing::info!("another host has taken over the driver");
        } else if let Some(status) = process.poll_exit()? {
            let term = *term;
            if status.code() == Some(OUTAGE_EXIT_STATUS) || self.is_in_outage() {
                self.delay_restart();
                let message = self.lease.terms.read_outage(term)?.filter(|text| !text.is_empty());
                self.driver_outage = message.or(Some("the run directory cannot be written".into()));
            }
            let directory = &self.launch.directory;
            if let Some(time) = self.restart_time {
                if Instant::now() < time && directory.read::<StopRequest>()?.is_none() {
                    return Ok(());
                }
            } else if directory.read::<Outcome>()?.is_none() {
                // A driver that succeeds publishes the outcome before it exits.
                self.lease.terms.record_failure(term, &format!("the driver ended ({status})"))?;
            }
        } else {
            self.driver_outage.take_if(|_| self.start_time.elapsed() >= RECOVERY_TIME);
            return Ok(());
        }
        (self.driver, self.restart_time) = (None, None);
        Ok(())
    }

    /// A hook's file may keep failing while the launcher's small ones can be written.
    fn delay_restart(&mut self) {
        if self.restart_time.is_none() {
            if self.start_time.elapsed() >= MAX_RESTART_DELAY {
                self.restart_delay = MIN_RESTART_DELAY;
            }
            self.restart_time = Some(Instant::now() + self.restart_delay);
            self.restart_delay = (self.restart_delay * 2).min(MAX_RESTART_DELAY);
        }
    }

    fn poll_lease(&mut self) -> Result<()> {
        let Launch { directory, plan, .. } = self.launch;
        let Some(term) = self.lease.find_vacant_term()? else {
            self.driver_outage = None;
            return Ok(());
        };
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
                Ok(process) => {
                    (self.driver, self.start_time) = (Some((term, process)), Instant::now())
                }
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
        command.args(self.lost_hosts.iter().map(|host| format!("--declare-lost={host}")));
        command.args(self.steps.format_arguments());
        ignore_stop_signals(&mut command);
        self.driver_output.redirect_command(&mut command)?;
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

/// After that many, one more driver only writes a checkpoint. Neither the loss of a host nor an
/// outage of the run directory counts.
const MAX_DRIVER_FAILURES: usize = 3;
const NODE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const SLOW_POLL_TIME: Duration = Duration::from_millis(500);
/// Above the interval of the heartbeat, which is the only regular write.
const OUTAGE_MARGIN: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
const MIN_RESTART_DELAY: Duration = Duration::from_millis(100);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(30);
/// A driver that has run this long is no longer only repeating the hook that failed.
const RECOVERY_TIME: Duration = Duration::from_secs(10);
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);
