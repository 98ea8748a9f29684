//! Holds the steps of a continued run, so that the messages of `on_continue` precede them all.
//!
//! The table records the hold, so it outlasts the driver. A restore always starts with it, and the
//! hook ends it at the same call as before.
//!
//! The files in `input-digests/holds/` have what a later driver cannot measure again. They follow
//! from the origin's checkpoint, so they stay true after `--abandon` and in a run that continues this one.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use seqmail::{
    ActorId, App, Backlog, BlockedWork, Checkpoint, HeldSenders, LimitOwner, PauseWait,
    RestoreOptions, RunLimits, StepCounts, WaitGoal,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Driver;
use super::backlog_poller::RunControl;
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
    step_counts: StepCounts,
}

#[derive(Serialize, Deserialize)]
struct IncompleteInput {}

#[derive(Serialize, Deserialize)]
struct HeldPart {
    /// From before the part's first message. `None` once the part has ended.
    earlier_work: Option<BlockedWork>,
    /// The steps that precede its messages. `None` in format version 4.
    step_counts: Option<StepCounts>,
}

impl Driver {
    /// Whether the run starts with its steps held.
    pub(super) fn needs_step_hold(&self, program: &Program) -> Result<bool> {
        Ok(program.continuation_hook.is_some()
            && read_origin(&self.launch.directory.run_directory)?
                .is_some_and(|origin| !origin.configs.is_empty()))
    }

    /// Returns the limits of a restore: no step, no timer and no sender that waited for room.
    pub(super) fn build_restore_options(
        &self,
        checkpoint: &Checkpoint,
        needs_step_hold: bool,
    ) -> Result<RestoreOptions> {
        let mut held_senders = checkpoint.get_held_senders();
        // Outside a pause, only the start of a fork or a continuation is promised to be exact.
        if held_senders.is_none() && read_origin(&self.launch.directory.run_directory)?.is_some() {
            let backlog = checkpoint.measure_backlog(&self.app)?;
            let retries = list_vote_sources(&backlog, &self.app);
            held_senders = Some(Arc::new(HeldSenders { retries, ..HeldSenders::default() }));
        }
        // A cut can race with a change of the hook's limit, so only the hook's replay knows that.
        let owners =
            [LimitOwner::Hook].into_iter().chain(needs_step_hold.then_some(LimitOwner::Launch));
        let limits = RunLimits { held_senders, ..RunLimits::FROZEN };
        let limits = owners.map(|owner| (owner, limits.clone())).collect();
        Ok(RestoreOptions { copy_count: self.launch.plan.copies, limits })
    }

    /// Whether an `on_continue` has started while each type was at its step of `limits`.
    pub(super) fn has_held_part_at(&self, limits: &StepCounts) -> Result<bool> {
        let origin = read_origin(&self.launch.directory.run_directory)?;
        for hook_index in 1..=origin.map_or(0, |origin| origin.configs.len()) {
            let part = self.read_hook_record::<HeldPart>(HELD_PART_RECORD, hook_index)?;
            if let Some(counts) = part.and_then(|part| part.step_counts)
                && limits.iter().all(|(group, limit)| counts.get(group).unwrap_or(&0) == limit)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read_hook_record<T: DeserializeOwned>(&self, name: &str, index: usize) -> Result<Option<T>> {
        retry_storage_errors(|| read_record(&self.build_record_path(name, index)))
    }

    fn write_hook_record(&self, name: &str, index: usize, record: &impl Serialize) -> Result<()> {
        let path = self.build_record_path(name, index);
        retry_storage_errors(|| {
            create_directory(path.parent().expect("it is in the run directory"))?;
            self.launch.directory.writer.replace_record(&path, record)
        })
    }

    fn build_record_path(&self, name: &str, hook_index: usize) -> PathBuf {
        let directory = self.launch.directory.get_input_directory();
        directory.join(format!("holds/{hook_index}-{name}.json"))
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
        hold.wait_for_goal(WaitGoal::Hold)?;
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
        let mut wait = self.start_wait(WaitGoal::Messages);
        loop {
            let start_time = self.lock_start_time();
            let Some(time) = *start_time else { return Ok(()) };
            if time.elapsed() >= WARNING_DELAY && !std::mem::replace(has_warned, true) {
                tracing::warn!(
                    "the steps are held until on_continue returns, waits or calls run.release_steps()"
                );
            }
            if !self.send_wait.has_lasted(2 * WATCH_INTERVAL) {
                return Ok(());
            }
            self.driver.wait_until_running()?;
            let is_input = |sender| sender == ActorId::for_client(Run::INPUT_NAME);
            if let Some(work) = wait.poll_goal()?
                && self.send_wait.has_lasted(wait.get_stall_time())
                && let Some(recipient) = work.find_new_recipient(None, is_input)
            {
                return self.fail_launch(self.describe_blocked_input(recipient));
            }
        }
    }

    /// Waits until each message is handled or waits for the held steps, and updates `last_cut`.
    fn wait_for_goal(&self, goal: WaitGoal) -> Result<()> {
        let (start_time, mut wait) = (self.lock_start_time(), self.start_wait(goal));
        let (timeout, mut elapsed) = (self.driver.get_finish_timeout(), Duration::ZERO);
        while start_time.is_some() {
            self.driver.wait_until_running()?;
            let poll_time = Instant::now();
            if let (Some(blocked_work), Some(backlog)) = (wait.poll_goal()?, wait.get_backlog()) {
                let output_count = backlog.output_counts.get(&ActorId::for_client(Run::INPUT_NAME));
                let (output_count, step_counts) =
                    (output_count.copied().unwrap_or(0), backlog.step_counts.clone());
                *self.lock_last_cut() = HeldCut { blocked_work, output_count, step_counts };
                return Ok(());
            } else if elapsed >= timeout {
                return self.fail_launch(format!(
                    "a continued run holds its steps until its messages are handled, and {} after \
                     launch.finish_timeout ({timeout:?}). Raise that, or continue an endless chain \
                     of messages from a paced timer",
                    wait.describe_obstacle()
                ));
            }
            elapsed += poll_time.elapsed();
        }
        Ok(())
    }

    fn start_wait(&self, goal: WaitGoal) -> PauseWait<'_> {
        self.driver.control_steps(LimitOwner::Launch).start_wait(goal)
    }

    fn describe_blocked_input(&self, recipient: ActorId) -> String {
        format!(
            "a message to actor {} that on_continue has sent or caused waits for room that only \
             steps can make, and the steps are held until that hook's first messages are handled. \
             Call run.release_steps() after the messages that must precede every step, and before \
             the one that leads to this actor. To keep a step limit, call run.wait_until there \
             instead, with a condition that is true",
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
        self.wait_for_goal(WaitGoal::Hold)
    }

    /// Lets the held retries run before the steps, until they end or wait for room again. A cut does
    /// not show whether one sends votes or forwards a parameter.
    fn release_retries(&self) -> Result<()> {
        let start_time = self.lock_start_time();
        let [own_limits, hook_limits] =
            self.driver.client.list_run_limits([LimitOwner::Launch, LimitOwner::Hook])?;
        if start_time.is_none() || !has_retries(&own_limits) || self.is_paused(&hook_limits)? {
            return Ok(());
        }
        self.driver.set_run_limits(&RunLimits::FROZEN)?;
        self.run_retries(LimitOwner::Launch, hook_limits)
    }

    /// Whether the hook holds the senders for a pause at the current steps.
    fn is_paused(&self, hook_limits: &RunLimits) -> Result<bool> {
        let control = self.driver.control_steps(LimitOwner::Hook);
        Ok(match control.get_step_limits()? {
            _ if hook_limits.held_senders.is_none() => false,
            Some(limits) if !hook_limits.is_frozen() => {
                control.start_wait(WaitGoal::Steps(limits)).check_goal()?.is_some()
            }
            _ => true,
        })
    }

    /// Releases the senders of `hook_limits`, and waits for them while `owner` holds the steps.
    fn run_retries(&self, owner: LimitOwner, hook_limits: RunLimits) -> Result<()> {
        let limits = RunLimits { held_senders: None, ..hook_limits };
        self.driver.client.set_run_limits(LimitOwner::Hook, &limits)?;
        let timeout = self.driver.launch.config.get_launch_settings().client_timeout.0;
        let mut wait = self.driver.control_steps(owner).start_wait(WaitGoal::Messages);
        let release_time = Instant::now();
        while wait.poll_goal()?.is_none() {
            if release_time.elapsed() >= timeout {
                tracing::warn!(
                    "the steps continue although {} after launch.client_timeout ({timeout:?})",
                    wait.describe_obstacle()
                );
                break;
            }
            self.driver.wait_until_running()?;
        }
        Ok(())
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
                .driver
                .read_hook_record::<IncompleteInput>(INCOMPLETE_RECORD, hook_index - 1)?
                .is_some()
        {
            self.finish_earlier_steps()?;
        }
        // An earlier release has written no record.
        let record = self.driver.read_hook_record::<HeldPart>(HELD_PART_RECORD, hook_index)?;
        if self.is_held() && (!is_repeated || record.is_none()) {
            // A snapshot or a stop at this step precedes the messages of the part.
            if !is_repeated {
                self.driver.complete_step_schedule()?;
            }
            let cut = self.lock_last_cut();
            let step_counts = Some(cut.step_counts.clone()).filter(|_| !is_repeated);
            let part = HeldPart { earlier_work: Some(cut.blocked_work.clone()), step_counts };
            self.driver.write_hook_record(HELD_PART_RECORD, hook_index, &part)?;
        }
        Ok(())
    }

    fn end_held_part(&self, hook_index: usize) -> Result<()> {
        self.wait_for_messages()?;
        let record = self.driver.read_hook_record::<HeldPart>(HELD_PART_RECORD, hook_index)?;
        let Some(HeldPart { earlier_work: Some(earlier_work), step_counts }) = record else {
            return Ok(());
        };
        let recipient =
            self.lock_last_cut().blocked_work.find_new_recipient(Some(&earlier_work), |_| true);
        let part = HeldPart { earlier_work: None, step_counts };
        match recipient {
            Some(recipient) => self.fail_launch(self.describe_blocked_input(recipient)),
            None => self.driver.write_hook_record(HELD_PART_RECORD, hook_index, &part),
        }
    }

    fn wait_for_messages(&self) -> Result<()> {
        self.wait_for_goal(WaitGoal::Messages)
    }

    fn release_until_next_hook(&self, hook_index: usize) -> Result<()> {
        if self.is_held() {
            self.driver.write_hook_record(INCOMPLETE_RECORD, hook_index, &IncompleteInput {})?;
        }
        self.set_held(false)
    }

    fn release_steps(&self) -> Result<()> {
        self.release_retries()?;
        self.set_held(false)
    }

    fn release_paused_retries(&self, limits: &StepCounts) -> Result<()> {
        let hook_limits = self.driver.client.get_run_limits(LimitOwner::Hook)?;
        let expected = self.driver.control_steps(LimitOwner::Hook).build_limits(Some(limits));
        // Otherwise an earlier driver has ended the pause.
        if has_retries(&hook_limits) && hook_limits.step_limits == expected.step_limits {
            self.run_retries(LimitOwner::Hook, hook_limits)?;
        }
        Ok(())
    }

    fn get_output_count(&self) -> u64 {
        self.lock_last_cut().output_count
    }
}

fn has_retries(limits: &RunLimits) -> bool {
    limits.held_senders.as_ref().is_some_and(|senders| !senders.retries.is_empty())
}

/// Returns the retries that wait to send a vote, or a message that relays may turn into votes.
/// Only steps may make room for those. Any other retry completes the handling of a message.
fn list_vote_sources(backlog: &Backlog, app: &App) -> BTreeSet<(ActorId, Option<ActorId>)> {
    let has_no_steps = |group| app.get_group(group).is_some_and(|it| it.voter_groups.is_empty());
    // A checkpoint need not show the path from a relay to its votes, since idle pairs are reclaimed.
    let has_relays = app.get_groups().flat_map(|it| &it.voter_groups).any(|it| has_no_steps(*it));
    let retries = backlog.retries.iter().filter(|(actor, recipient)| {
        has_relays && has_no_steps(recipient.group)
            || app
                .get_group(recipient.group)
                .is_some_and(|it| it.voter_groups.contains(&actor.group))
    });
    retries.map(|(actor, recipient)| (*actor, Some(*recipient))).collect()
}
