//! Holds the steps of a continued run, so that the messages of `on_continue` precede them all.
//!
//! The table records the hold, so it outlasts the driver. A restore always starts with it, because a
//! checkpoint does not record it, and the hook ends it at the same call as before.
//!
//! The files in `input-digests/holds/` have what a later driver cannot measure again. They follow
//! from the origin's checkpoint, so they stay true after `--abandon` and in a run that continues this one.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use seqmail::{
    ActorId, Backlog, BlockedWork, Checkpoint, CheckpointError, Client, LimitOwner, RestoreOptions,
    RunLimits,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Driver;
use super::backlog_poller::BacklogPoller;
use super::finishing::FinishError;
use crate::Program;
use crate::launch::origin::read_origin;
use crate::launch::outage::retry_storage_errors;
use crate::launch::records::{Status, StopRequest};
use crate::launch::run::{Run, SendWait, StepGate};
use crate::launch::shared_file::{create_directory, read_record};

/// Exists once the steps have run for input of that hook which the origin's checkpoint lacked.
const INCOMPLETE_RECORD: &str = "incomplete";
const HELD_PART_RECORD: &str = "held-part";
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
const WARNING_DELAY: Duration = Duration::from_secs(10);

pub(super) struct StepHold {
    driver: Arc<Driver>,
    should_stop_steps: bool,
    send_wait: Arc<SendWait>,
    /// When the steps were last held. It is locked while the limits change.
    start_time: Mutex<Option<Instant>>,
    last_cut: Mutex<HeldCut>,
}

/// A cut at which nothing can run until the steps are released.
#[derive(Default)]
struct HeldCut {
    blocked_work: BlockedWork,
    /// Of the messages to `Run::INPUT_NAME`.
    output_count: u64,
}

#[derive(Serialize, Deserialize)]
struct IncompleteInput {}

#[derive(Serialize, Deserialize)]
struct HeldPart {
    /// From before the part's first message. `None` once the part has ended.
    earlier_work: Option<BlockedWork>,
}

impl Driver {
    /// Whether the run starts with its steps held.
    pub(super) fn needs_step_hold(&self, program: &Program) -> Result<bool> {
        Ok(program.continuation_hook.is_some()
            && read_origin(&self.launch.directory.run_directory)?
                .is_some_and(|origin| !origin.configs.is_empty()))
    }

    pub(super) fn restore_cluster(
        &self,
        checkpoint: &Checkpoint,
        needs_step_hold: bool,
        timeout: Duration,
    ) -> Result<(), CheckpointError> {
        // A checkpoint does not record the input hook's limit either.
        let owners =
            [LimitOwner::Hook].into_iter().chain(needs_step_hold.then_some(LimitOwner::Launch));
        let limits = owners.map(|owner| (owner, RunLimits::FROZEN)).collect();
        let options = RestoreOptions { copy_count: self.launch.plan.copies, limits };
        Client::restore_cluster_with_options(
            &self.cluster,
            &self.app,
            checkpoint,
            &options,
            timeout,
        )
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
            last_cut: Mutex::default(),
        });
        // Whether a wait of an earlier hook needs steps must not depend on timing.
        hold.wait_for_messages()?;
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
        let mut poller = BacklogPoller::new(&*self.driver);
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

    /// Waits until each message is handled or waits for the held steps, and updates `last_cut`.
    fn wait_for_messages(&self) -> Result<()> {
        let (start_time, mut poller) = (self.lock_start_time(), BacklogPoller::new(&*self.driver));
        let timeout = self.driver.launch.config.get_launch_settings().finish_timeout.0;
        while start_time.is_some() {
            let backlog = poller.measure_backlog(&RunLimits::FROZEN)?;
            if backlog.is_idle(&RunLimits::FROZEN) || poller.is_blocked(&backlog)? {
                *self.lock_last_cut() = HeldCut::from(backlog);
                return Ok(());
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
            "a message to actor {} that on_continue has sent or caused waits for room that only \
             steps can make, and the steps are held until that hook's first messages are handled. \
             Call run.release_steps() after the messages that must precede every step, and before \
             the one that leads to this actor",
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

    fn read_hook_record<T: DeserializeOwned>(&self, name: &str, index: usize) -> Result<Option<T>> {
        retry_storage_errors(|| read_record(&self.build_record_path(name, index)))
    }

    fn write_hook_record(&self, name: &str, index: usize, record: &impl Serialize) -> Result<()> {
        let path = self.build_record_path(name, index);
        retry_storage_errors(|| {
            create_directory(path.parent().expect("it is in the run directory"))?;
            self.driver.launch.directory.writer.replace_record(&path, record)
        })
    }

    fn build_record_path(&self, name: &str, hook_index: usize) -> PathBuf {
        let directory = self.driver.launch.directory.get_input_directory();
        directory.join(format!("holds/{hook_index}-{name}.json"))
    }

    /// Lets the steps of the earlier input end, and holds the later ones.
    fn finish_earlier_steps(&self) -> Result<()> {
        tracing::info!("the checkpoint lacked some earlier input, whose steps precede on_continue");
        *self.lock_start_time() = None;
        match self.driver.wait_for_final_cut(self.should_stop_steps)? {
            // The hook may send the missing votes.
            Ok(_) | Err(FinishError::MissingVotes(_)) => self.set_held(true)?,
            Err(FinishError::Timeout(text)) => {
                self.fail_launch(format!("on_continue follows the earlier input, but {text}"))?;
            }
        }
        self.wait_for_messages()
    }

    fn is_held(&self) -> bool {
        self.lock_start_time().is_some()
    }

    fn lock_last_cut(&self) -> MutexGuard<'_, HeldCut> {
        self.last_cut.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_start_time(&self) -> MutexGuard<'_, Option<Instant>> {
        self.start_time.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl StepGate for StepHold {
    fn start_held_part(&self, hook_index: usize, is_repeated: bool) -> Result<()> {
        if !is_repeated
            && self
                .read_hook_record::<IncompleteInput>(INCOMPLETE_RECORD, hook_index - 1)?
                .is_some()
        {
            self.finish_earlier_steps()?;
        }
        // An earlier release has written no record.
        let record = self.read_hook_record::<HeldPart>(HELD_PART_RECORD, hook_index)?;
        if self.is_held() && (!is_repeated || record.is_none()) {
            let earlier_work = Some(self.lock_last_cut().blocked_work.clone());
            self.write_hook_record(HELD_PART_RECORD, hook_index, &HeldPart { earlier_work })?;
        }
        Ok(())
    }

    fn end_held_part(&self, hook_index: usize) -> Result<()> {
        self.wait_for_messages()?;
        let record = self.read_hook_record::<HeldPart>(HELD_PART_RECORD, hook_index)?;
        let Some(earlier_work) = record.and_then(|part| part.earlier_work) else { return Ok(()) };
        let recipient =
            self.lock_last_cut().blocked_work.find_new_recipient(Some(&earlier_work), |_| true);
        match recipient {
            Some(recipient) => self.fail_launch(self.describe_blocked_input(recipient)),
            None => self.write_hook_record(
                HELD_PART_RECORD,
                hook_index,
                &HeldPart { earlier_work: None },
            ),
        }
    }

    fn release_until_next_hook(&self, hook_index: usize) -> Result<()> {
        if self.is_held() {
            self.write_hook_record(INCOMPLETE_RECORD, hook_index, &IncompleteInput {})?;
        }
        self.set_held(false)
    }

    fn release_steps(&self) -> Result<()> {
        self.set_held(false)
    }

    fn get_output_count(&self) -> u64 {
        self.lock_last_cut().output_count
    }
}

impl From<Backlog> for HeldCut {
    fn from(backlog: Backlog) -> Self {
        let output_count = backlog.output_counts.get(&ActorId::for_client(Run::INPUT_NAME));
        Self {
            blocked_work: BlockedWork::from(&backlog),
            output_count: output_count.copied().unwrap_or(0),
        }
    }
}

/// Iterates over the actors that have unhandled input.
fn iter_input_recipients(backlog: &Backlog) -> impl Iterator<Item = ActorId> {
    let sender = ActorId::for_client(Run::INPUT_NAME);
    backlog.messages.iter().filter(move |queue| queue.sender == sender).map(|queue| queue.recipient)
}
