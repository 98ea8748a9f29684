//! Holds the steps of a continued run, so that the messages of `on_continue` precede them all.
//!
//! The table records the hold, so it outlasts the driver. A restore always starts with it, because a
//! checkpoint does not record it, and the hook ends it at the same call as before.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use seqmail::{ActorId, Backlog, Checkpoint, CheckpointError, Client, RunLimits};

use super::Driver;
use super::backlog_poller::BacklogPoller;
use super::finishing::FinishError;
use crate::Program;
use crate::launch::origin::read_origin;
use crate::launch::outage::retry_storage_errors;
use crate::launch::records::{Status, StopRequest};
use crate::launch::run::{Run, SendWait, StepGate};
use crate::launch::shared_file::read_text;

/// Exists once the steps have run for input that the checkpoint of the earlier run lacked.
const MARKER_NAME: &str = "earlier-input-was-incomplete";
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
const WARNING_DELAY: Duration = Duration::from_secs(10);

pub(super) struct StepHold {
    driver: Arc<Driver>,
    should_stop_steps: bool,
    send_wait: Arc<SendWait>,
    /// When the steps were last held. It is locked while the limits change.
    start_time: Mutex<Option<Instant>>,
}

impl Driver {
    /// Whether the run starts with its steps held.
    pub(super) fn needs_step_hold(&self, program: &Program) -> Result<bool> {
        let groups = self.app.build_application().groups;
        Ok(program.continuation_hook.is_some()
            && groups.values().any(|group| !group.voter_groups.is_empty())
            && read_origin(&self.launch.directory.run_directory)?.is_some())
    }

    pub(super) fn restore_cluster(
        &self,
        checkpoint: &Checkpoint,
        needs_step_hold: bool,
        timeout: Duration,
    ) -> Result<(), CheckpointError> {
        let limits = if needs_step_hold { RunLimits::FROZEN } else { RunLimits::NONE };
        Client::restore_cluster_with_limits(&self.cluster, &self.app, checkpoint, &limits, timeout)
    }
}

impl StepHold {
    /// Call before the hooks. `is_held` is whether the table still has the hold.
    pub fn start(driver: Arc<Driver>, program: &Program, run: &Run, is_held: bool) -> Result<()> {
        let hold = Arc::new(Self {
            driver,
            should_stop_steps: program.should_stop_steps,
            send_wait: run.get_send_wait(),
            start_time: Mutex::new(is_held.then(Instant::now)),
        });
        // Whether a wait of an earlier hook needs steps must not depend on timing.
        hold.wait_for_messages(&HashSet::new())?;
        let weak_hold = Arc::downgrade(&hold);
        thread::Builder::new().name("seqmail-step-hold".to_owned()).spawn(move || {
            let mut has_warned = false;
            while let Some(hold) = weak_hold.upgrade() {
                if let Err(error) = hold.watch_hook(&mut has_warned) {
                    tracing::warn!("{error:#}; retrying");
                }
                thread::sleep(WATCH_INTERVAL);
            }
        })?;
        run.set_step_gate(hold);
        Ok(())
    }

    /// Fails the launch if a send of the hook waits for the held steps.
    fn watch_hook(&self, has_warned: &mut bool) -> Result<()> {
        let mut poller = BacklogPoller::new(&self.driver);
        loop {
            let start_time = self.lock_start_time();
            let Some(time) = *start_time else { return Ok(()) };
            if time.elapsed() >= WARNING_DELAY && !std::mem::replace(has_warned, true) {
                tracing::warn!(
                    "the steps are held until on_continue returns, waits or calls run.release_steps()"
                );
            }
            if !self.send_wait.has_lasted(WATCH_INTERVAL) {
                return Ok(());
            }
            let backlog = poller.measure_backlog(&RunLimits::FROZEN)?;
            if poller.is_blocked(&backlog)?
                && self.send_wait.has_lasted(poller.get_stall_time())
                && let Some(recipient) = iter_input_recipients(&backlog).next()
            {
                return self.fail_launch(self.describe_blocked_input(recipient));
            }
        }
    }

    /// Waits until each message is handled or waits for the held steps. The latter fails the launch
    /// for input to one of `recipients`.
    fn wait_for_messages(&self, recipients: &HashSet<ActorId>) -> Result<()> {
        let (start_time, mut poller) = (self.lock_start_time(), BacklogPoller::new(&self.driver));
        let timeout = self.driver.launch.config.get_launch_settings().finish_timeout.0;
        while start_time.is_some() {
            let backlog = poller.measure_backlog(&RunLimits::FROZEN)?;
            if backlog.is_idle(&RunLimits::FROZEN) || poller.is_blocked(&backlog)? {
                return match iter_input_recipients(&backlog).find(|it| recipients.contains(it)) {
                    Some(recipient) => self.fail_launch(self.describe_blocked_input(recipient)),
                    None => Ok(()),
                };
            } else if poller.elapsed >= timeout {
                let actor = backlog.iter_actors_with_messages().next().expect("it is not idle");
                return self.fail_launch(format!(
                    "a continued run holds its steps until its messages are handled, and actor {} \
                     still has some after launch.finish_timeout ({timeout:?}). Raise that, or \
                     continue an endless chain of messages from a paced timer",
                    self.driver.app.format_address(actor)
                ));
            }
        }
        Ok(())
    }

    fn describe_blocked_input(&self, recipient: ActorId) -> String {
        format!(
            "a message of on_continue to actor {} waits for room that only steps can make, and \
             the steps are held until that hook's first messages are handled. Call \
             run.release_steps() after the messages that must precede every step, and before this one",
            self.driver.app.format_address(recipient)
        )
    }

    /// Another thread then writes a checkpoint and ends the process.
    fn fail_launch(&self, reason: String) -> Result<()> {
        self.driver.launch.directory.publish(&StopRequest { status: Status::Failed, reason })?;
        loop {
            thread::park();
        }
    }

    fn set_held(&self, is_held: bool) -> Result<()> {
        let mut start_time = self.lock_start_time();
        if is_held || start_time.is_some() {
            let limits = if is_held { RunLimits::FROZEN } else { RunLimits::NONE };
            self.driver.set_run_limits(&limits)?;
            *start_time = is_held.then(Instant::now);
        }
        Ok(())
    }

    fn lock_start_time(&self) -> MutexGuard<'_, Option<Instant>> {
        self.start_time.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl StepGate for StepHold {
    fn release_for_earlier_input(&self) -> Result<()> {
        let directory = &self.driver.launch.directory;
        let path = directory.run_directory.join(MARKER_NAME);
        retry_storage_errors(|| directory.writer.replace_bytes(&path, b""))?;
        self.set_held(false)
    }

    fn hold_after_earlier_input(&self) -> Result<()> {
        if read_text(&self.driver.launch.directory.run_directory.join(MARKER_NAME))?.is_none() {
            return Ok(());
        }
        tracing::info!("the checkpoint lacked some earlier input, whose steps precede on_continue");
        self.set_held(false)?;
        match self.driver.wait_for_final_cut(self.should_stop_steps)? {
            // The hook may send the missing votes.
            Ok(_) | Err(FinishError::MissingVotes(_)) => self.set_held(true),
            Err(FinishError::Timeout(text)) => {
                self.fail_launch(format!("on_continue follows the earlier input, but {text}"))
            }
        }
    }

    fn release_after_messages(&self, recipients: &HashSet<ActorId>) -> Result<()> {
        self.wait_for_messages(recipients)?;
        self.set_held(false)
    }
}

/// Iterates over the actors that have unhandled input.
fn iter_input_recipients(backlog: &Backlog) -> impl Iterator<Item = ActorId> {
    let sender = ActorId::for_client(Run::INPUT_NAME);
    backlog.messages.iter().filter(move |queue| queue.sender == sender).map(|queue| queue.recipient)
}
