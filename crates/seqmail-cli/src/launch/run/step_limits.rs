//! The input hook's step limit, which every driver sets at the same point of the input.
//!
//! Each change is an input message, the *marker*, between two recorded calls. So the calls before it
//! count, each checkpoint says which changes it follows, and a new driver applies only the last one.
//! The first call does what must precede the change. The second has the limit, and the wait for it.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use seqmail::{
    ActorId, BlockedWork, Client, LimitOwner, StepControl, StepCounts, StepError, StepLimit,
    WaitGoal,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::failure::{decode_failure, encode_failure};
use super::recorder::check_not_skippable;
use super::{INPUT_TIMEOUT, Run, Shared, poll_with_client};
use crate::launch::input_log::{CallKind, CallResult, LiveCall};
use crate::launch::records::{Status, StopRequest};

/// A send that has waited for this long is checked for a deadlock.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct HookLimit {
    state: Mutex<LimitState>,
    /// It acknowledges the markers.
    marker_client: OnceLock<Client>,
}

#[derive(Clone, Default)]
struct LimitState {
    limits: Option<StepCounts>,
    /// What waited for the steps at the start of the pause, if the hook has waited for one.
    pause: Option<BlockedWork>,
    /// Also true while the hook repeats an earlier pause.
    is_paused: bool,
    marker_count: u64,
}

enum Change {
    Limit(Option<StepCounts>),
    RunTo(StepCounts),
    Pause { is_by_type: bool },
}

/// The result of an earlier driver, or else the call to record, unless the run has no log.
type StartedCall = Result<CallResult, Option<LiveCall>>;

impl Run {
    /// For the input hook: lets only the steps before `limit` run, and returns without waiting for
    /// them. It fails if an actor has run more. The limit stays when the hook returns.
    pub fn set_step_limit(&self, limit: impl Into<StepLimit>) -> Result<()> {
        self.change_limit(Change::Limit(Some(limit.into().resolve(&self.shared.app)?))).map(drop)
    }

    /// Like [`Run::set_step_limit`], and waits until the run is paused there. The messages that the
    /// hook sends until its next change of the limit are handled before that step.
    pub fn run_to_step(&self, limit: impl Into<StepLimit>) -> Result<()> {
        self.change_limit(Change::RunTo(limit.into().resolve(&self.shared.app)?)).map(drop)
    }

    /// Pauses the run at the highest step that any actor has reached, and returns that step.
    pub fn pause_steps(&self) -> Result<u64> {
        self.change_limit(Change::Pause { is_by_type: false })
    }

    /// For types with different step rates: pauses each at its own highest step, and returns the highest.
    pub fn pause_each_type(&self) -> Result<u64> {
        self.change_limit(Change::Pause { is_by_type: true })
    }

    /// Runs to the limit plus `count`, and returns the highest step.
    pub fn advance_steps(&self, count: impl Into<StepLimit>) -> Result<u64> {
        let limits = self.shared.lock_limit().limits.clone();
        let limits = self.shared.control_steps().add_steps(limits.as_ref(), &count.into())?;
        self.change_limit(Change::RunTo(limits))
    }

    /// Removes the hook's step limit, and ends the hold of `on_continue`. In a pause or a hold, it
    /// first waits until the messages so far are handled.
    pub fn release_steps(&self) -> Result<()> {
        check_not_skippable()?;
        if self.shared.lock_limit().limits.is_some() {
            self.change_limit(Change::Limit(None))?;
        }
        self.end_held_part()
    }

    /// Returns the highest step of the hook's pause, if it is in one.
    pub(super) fn get_pause_step(&self) -> Option<u64> {
        let state = self.shared.lock_limit();
        state.limits.as_ref().filter(|_| state.is_paused)?.values().copied().max()
    }

    /// Call before the hooks. A restore freezes the steps, since they may have had a limit.
    pub(in crate::launch) fn end_initial_freeze(&self) -> Result<()> {
        if self.count_skipped_markers() == 0 {
            self.shared.control_steps().apply_limits(None)?;
        }
        Ok(())
    }

    /// Runs `hook` while the steps are frozen, so that all of its messages precede them.
    pub(in crate::launch) fn supply_fork_input(&self, hook: impl Fn() -> Result<()>) -> Result<()> {
        // The marker is the last message.
        if self.count_skipped_markers() == 0 {
            let call = self.start_limit_call(&"start of a fork")?;
            let work = self.end_limit_call(call, || self.wait_for_goal(WaitGoal::Messages))?;
            // Any number serves the search for a deadlock.
            let limits = StepLimit::from(0).resolve(&self.shared.app).ok();
            *self.shared.lock_limit() =
                LimitState { limits, is_paused: true, ..LimitState::default() };
            self.start_send_watch()?;
            hook()?;
            self.lock_input().check_input_repeated()?;
            self.wait_for_messages(&work)?;
            self.send_marker()?;
        }
        self.shared.recorder.is_closed.store(true, Ordering::Relaxed);
        self.acknowledge_markers(1)
    }

    /// Returns the highest step limit.
    fn change_limit(&self, change: Change) -> Result<u64> {
        check_not_skippable()?;
        let is_input_hook = self.shared.recorder.is_hook_thread();
        ensure!(
            is_input_hook && self.shared.input_name == Self::INPUT_NAME,
            "only on_start and on_continue can change the step limit, on the hook's own thread"
        );
        let (control, state) = (self.shared.control_steps(), self.shared.lock_limit().clone());
        let call = self.start_limit_call(&"before the marker")?;
        let is_checked = call.is_err();
        let pause_limits = self.end_limit_call(call, || self.prepare_change(&change, &state))?;
        let (limits, should_wait) = match change {
            Change::Limit(limits) => (limits, false),
            Change::RunTo(limits) => (Some(limits), true),
            Change::Pause { .. } => (pause_limits, true),
        };
        let (is_last, marker_count) = (self.count_skipped_markers() <= 1, state.marker_count + 1);
        self.send_marker()?;
        // It fails if accepted input has followed another limit.
        let call = self.start_limit_call(&(&limits, should_wait))?;
        *self.shared.lock_limit() = LimitState {
            limits: limits.clone(),
            pause: None,
            is_paused: should_wait,
            marker_count,
        };
        if marker_count == 1 {
            self.start_send_watch()?;
        }
        if is_last {
            if let Some(limits) = limits.as_ref().filter(|_| !is_checked) {
                control.check_limits(limits)?;
            }
            // An earlier driver's pause also holds the timers.
            if limits.is_none() || is_checked || control.get_step_limits()? != limits {
                control.apply_limits(limits.as_ref())?;
            }
            self.acknowledge_markers(marker_count)?;
        }
        self.end_held_part()?;
        let goal = limits.as_ref().filter(|_| should_wait && is_last);
        let pause =
            self.end_limit_call(call, || goal.map(|it| self.wait_for_pause(it)).transpose())?;
        self.shared.lock_limit().pause = pause;
        Ok(limits.iter().flat_map(StepCounts::values).copied().max().unwrap_or(0))
    }

    /// Leaves the steps within the new limits, and returns those of a pause.
    fn prepare_change(&self, change: &Change, state: &LimitState) -> Result<Option<StepCounts>> {
        let control = self.shared.control_steps();
        // Without a log, this call is not skipped.
        if self.count_skipped_markers() > 0 {
            ensure!(!matches!(change, Change::Pause { .. }), "no earlier pause is recorded");
            return Ok(None);
        }
        let new_limits = match change {
            Change::Limit(limits) => limits.as_ref(),
            Change::RunTo(limits) => Some(limits),
            Change::Pause { .. } => state.limits.as_ref(),
        };
        if let Some(work) = &state.pause {
            self.wait_for_messages(work)?;
        } else if control.is_reached_limit_raised(state.limits.as_ref(), new_limits)? {
            self.wait_for_goal(WaitGoal::Messages)?;
        }
        match change {
            Change::Limit(Some(limits)) | Change::RunTo(limits) => control.check_limits(limits)?,
            Change::Limit(None) => {}
            Change::Pause { .. } if state.pause.is_some() => return Ok(state.limits.clone()),
            Change::Pause { is_by_type } => {
                return Ok(Some(control.freeze_at_highest_steps(*is_by_type)?));
            }
        }
        Ok(None)
    }

    fn wait_for_pause(&self, limits: &StepCounts) -> Result<BlockedWork> {
        self.lock_input().release_for_earlier_hook()?;
        let work = self.wait_for_goal(WaitGoal::Pause(limits.clone()))?;
        // A snapshot or a stop at this step precedes the messages of the pause.
        for owner in [LimitOwner::Snapshot, LimitOwner::Stop] {
            poll_with_client(self.get_live_client(), || {
                let others = self.shared.control_steps().with_owner(owner).get_step_limits()?;
                Ok(others.is_none_or(|it| it.iter().any(|(group, limit)| *limit > limits[group])))
            })?;
        }
        Ok(work)
    }

    fn wait_for_messages(&self, earlier_work: &BlockedWork) -> Result<()> {
        self.lock_input().flush_sends()?;
        let own_id = ActorId::for_client(&self.shared.input_name);
        let work = self.wait_for_goal(WaitGoal::Messages)?;
        work.find_new_recipient(Some(earlier_work), |sender| sender == own_id).map_or(
            Ok(()),
            |id| {
                let actor = self.shared.app.format_address(id);
                Err(self.shared.fail_launch(StepError::BlockedMessage(actor).to_string()))
            },
        )
    }

    fn wait_for_goal(&self, goal: WaitGoal) -> Result<BlockedWork> {
        let timeout = self.config.get_launch_settings().client_timeout.0;
        let mut wait = self.shared.control_steps().start_wait(goal);
        loop {
            if let Some(work) = wait.poll_goal()? {
                return Ok(work);
            } else if wait.has_overdue_work(timeout)
                || (!wait.has_timers() && wait.has_lacked_input(timeout)?)
            {
                return Err(self.shared.fail_launch(format!(
                    "the hook has waited for its step limit for launch.client_timeout \
                     ({timeout:?}), and {}. All input of those steps must precede the wait",
                    wait.describe_obstacle()
                )));
            }
        }
    }

    fn start_limit_call(&self, arguments: &impl Serialize) -> Result<StartedCall> {
        let arguments = postcard::to_stdvec(arguments)?;
        let start =
            |log: &mut super::InputLog| log.start_call(CallKind::StepLimit, None, &arguments);
        Ok(self
            .shared
            .recorder
            .update_log(start)
            .transpose()?
            .map_or(Err(None), |it| it.map_err(Some)))
    }

    /// `compute` runs once the input so far is accepted.
    fn end_limit_call<T: Serialize + DeserializeOwned>(
        &self,
        call: StartedCall,
        compute: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let bytes = match call {
            Ok(result) => result.map_err(|bytes| decode_failure(&bytes))?,
            Err(call) => {
                self.wait_for_replay(CallKind::StepLimit.get_name(), true)?;
                self.lock_input().flush_sends()?;
                let result = compute().and_then(|value| Ok(postcard::to_stdvec(&value)?));
                if let Some(call) = call {
                    let encode = |error: &anyhow::Error| Some(encode_failure(error));
                    self.shared.recorder.end_call(call, result.as_deref(), encode);
                }
                result?
            }
        };
        Ok(postcard::from_bytes(&bytes)?)
    }

    /// Returns once the marker is accepted.
    fn send_marker(&self) -> Result<()> {
        let is_new = self.count_skipped_markers() == 0;
        self.send_to(ActorId::for_client(&self.shared.get_marker_name()), &[][..] as &[u8])?;
        if is_new {
            self.wait_for_replay(CallKind::StepLimit.get_name(), true)?;
            self.lock_input().flush_sends()?;
        }
        Ok(())
    }

    /// Returns how many accepted markers the hook has not repeated yet.
    fn count_skipped_markers(&self) -> u64 {
        let recipient = ActorId::for_client(&self.shared.get_marker_name());
        self.lock_input().skip_counts.get(&recipient).copied().unwrap_or(0)
    }

    fn start_send_watch(&self) -> Result<()> {
        // There is no launch to fail, and in a simulation the thread's calls would run handlers.
        if self.shared.launch.get().is_none() {
            return Ok(());
        }
        let shared = Arc::downgrade(&self.shared);
        let timeout = self.config.get_launch_settings().client_timeout.0;
        let builder = thread::Builder::new().name("step-limit".to_owned());
        builder.spawn(move || watch_sends(&shared, timeout))?;
        Ok(())
    }

    fn acknowledge_markers(&self, marker_count: u64) -> Result<()> {
        let Shared { cluster, app, limit, live_client, .. } = &*self.shared;
        if limit.marker_client.get().is_none() {
            let name = self.shared.get_marker_name();
            let client = Client::connect_with_timeout(cluster, app, &name, INPUT_TIMEOUT)?;
            let is_acknowledged =
                live_client.get_pair_counts(ActorId::for_client(&name))?.handled_total
                    >= marker_count;
            limit.marker_client.get_or_init(|| client);
            if is_acknowledged {
                return Ok(());
            }
        }
        let client = limit.marker_client.get().expect("it is connected");
        while client.receive()?.number < marker_count {}
        Ok(client.acknowledge(marker_count)?)
    }
}

impl Shared {
    fn control_steps(&self) -> StepControl<'_> {
        self.live_client.control_steps(&self.app).with_owner(LimitOwner::Hook)
    }

    fn get_marker_name(&self) -> String {
        format!("{}-steps", self.input_name)
    }

    /// For an error that the next driver would only repeat.
    pub(super) fn fail_launch(&self, reason: String) -> anyhow::Error {
        let request = StopRequest { status: Status::Failed, reason };
        let result = self.launch.get().map(|launch| launch.publish(&request));
        result.and_then(Result::err).unwrap_or_else(|| anyhow!(request.reason))
    }

    /// Fails the launch if a send waits for room, and the steps that would make it are at the limit.
    fn check_send_wait(&self, timeout: Duration) -> Result<()> {
        let limits = self.lock_limit().limits.clone();
        let Some(limits) = limits else { return Ok(()) };
        let mut wait = self.control_steps().start_wait(WaitGoal::Steps(limits));
        while self.send_wait.has_lasted(WATCH_INTERVAL.max(wait.get_stall_time())) {
            let own_id = ActorId::for_client(&self.input_name);
            if let Some(work) = wait.poll_goal()?
                && let Some(recipient) = work.find_new_recipient(None, |sender| sender == own_id)
                && wait.is_blocked()?
                && self.send_wait.has_lasted(wait.get_stall_time())
            {
                return Err(self.fail_launch(format!(
                    "the hook's input for actor {} waits for room, which the steps cannot make \
                     because the hook holds them. Raise the limit before you send the input of \
                     later steps, and send none from on_fork",
                    self.app.format_address(recipient)
                )));
            } else if wait.has_overdue_work(timeout) && self.send_wait.has_lasted(timeout) {
                return Err(self.fail_launch(format!(
                    "the hook's input has waited for room under its step limit for \
                     launch.client_timeout ({timeout:?}), and {}",
                    wait.describe_obstacle()
                )));
            }
        }
        Ok(())
    }

    fn lock_limit(&self) -> MutexGuard<'_, LimitState> {
        self.limit.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn watch_sends(shared: &Weak<Shared>, timeout: Duration) {
    while let Some(result) = shared.upgrade().map(|shared| shared.check_send_wait(timeout)) {
        if let Err(error) = result {
            tracing::warn!("{error:#}");
        }
        thread::sleep(WATCH_INTERVAL);
    }
}
