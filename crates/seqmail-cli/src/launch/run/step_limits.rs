//! The input hook's step limit, which every driver sets at the same point of the input.
//!
//! Each change is an input message, the *marker*, between two recorded calls. So the calls before it
//! count, each checkpoint says which changes it follows, and a new driver applies only the last one.
//! The first call does what must precede the change. The second has the limit, and the wait for it.
//!
//! A restore freezes the hook's limit. The last change replaces that freeze in one request, so a
//! pause that the checkpoint was in continues without a gap.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use anyhow::{Result, anyhow, ensure};
use seqmail::{
    ActorId, Advance, BlockedWork, BlockedWorkVersion4, Client, HeldSenders, LimitOwner,
    StepControl, StepCounts, StepLimit, WaitGoal,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::failure::{decode_failure, encode_failure};
use super::recorder::check_not_skippable;
use super::{INPUT_TIMEOUT, Run, Shared, StepGate};
use crate::launch::hook_gate::run_call;
use crate::launch::input_log::{CallKind, CallResult, LiveCall};
use crate::launch::records::{Status, StopRequest};

/// The limits of the last pause that accepted input follows. It is set once the hook has repeated
/// the accepted changes.
pub(in crate::launch) type RepeatedPause = Arc<OnceLock<Option<StepCounts>>>;

#[derive(Default)]
pub(super) struct HookLimit {
    state: Mutex<LimitState>,
    /// It acknowledges the markers.
    marker_client: OnceLock<Client>,
    repeated_pause: OnceLock<RepeatedPause>,
}

#[derive(Clone, Default)]
pub(super) struct LimitState {
    pub limits: Option<StepCounts>,
    /// What waited for the steps at the start of the pause, if the hook has waited for one.
    pub pause: Option<BlockedWork>,
    /// Also true while the hook repeats an earlier pause.
    is_paused: bool,
    pub marker_count: u64,
    /// Set in a pause that has ended the held part of `on_continue`.
    held_gate: Option<Arc<dyn StepGate>>,
    /// The limits of the last pause with a stored result.
    repeated_pause: Option<StepCounts>,
    failed_advance: Option<Advance>,
}

/// The result of a change's second call. The limits are no argument, because only those of the types
/// that both drivers have are compared.
#[derive(Serialize, Deserialize)]
struct ChangeResult {
    limits: Option<StepCounts>,
    pause: Option<BlockedWork>,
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
    /// them. It fails if an actor has run more. The limit stays when the hook returns. It is no
    /// wait, so it does not end the hold of `on_continue`.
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

    /// Runs to the limit plus `count`, and returns the highest step. If it fails, an equal call
    /// continues to the same step.
    pub fn advance_steps(&self, count: impl Into<StepLimit>) -> Result<u64> {
        let LimitState { limits, failed_advance, .. } = self.shared.lock_limit().clone();
        let advance =
            self.shared.control_steps().plan_advance(limits, count.into(), failed_advance)?;
        self.change_limit(Change::RunTo(advance.target.clone()))
            .inspect_err(|_| self.shared.lock_limit().failed_advance = Some(advance))
    }

    /// Removes the hook's step limit, and ends the hold of `on_continue`. In a pause or a hold, it
    /// first waits until the messages so far are handled.
    pub fn release_steps(&self) -> Result<()> {
        run_call(|| {
            check_not_skippable()?;
            if self.shared.lock_limit().limits.is_some() {
                self.change_limit(Change::Limit(None))?;
            }
            ensure!(
                self.shared.recorder.is_hook_thread() || self.find_held_gate().is_none(),
                HOOK_THREAD_ERROR
            );
            self.end_held_part()
        })
    }

    /// Returns the highest step of the hook's pause, if it is in one.
    pub(super) fn get_pause_step(&self) -> Option<u64> {
        let state = self.shared.lock_limit();
        state.limits.as_ref().filter(|_| state.is_paused)?.values().copied().max()
    }

    /// Call before the hooks. A restore freezes the steps, since they may have had a limit.
    pub(in crate::launch) fn end_initial_freeze(
        &self,
        repeated_pause: RepeatedPause,
    ) -> Result<()> {
        if self.count_skipped_markers() == 0 {
            self.shared.control_steps().apply_limits(None)?;
            repeated_pause.get_or_init(|| None);
        }
        self.shared.limit.repeated_pause.get_or_init(|| repeated_pause);
        Ok(())
    }

    /// Runs `hook` while the steps are frozen, so that all of its messages precede them.
    pub(in crate::launch) fn supply_fork_input(&self, hook: impl Fn() -> Result<()>) -> Result<()> {
        // The marker is the last message.
        if self.count_skipped_markers() == 0 {
            let work = match self.take_version_4_result(&"start of a fork")? {
                Some(result) => decode_result::<BlockedWorkVersion4>(result)?.into(),
                None => {
                    let call = self.start_limit_call(&"hold of a fork")?;
                    self.end_limit_call(call, || self.wait_for_goal(WaitGoal::Hold))?
                }
            };
            // Any number serves the search for a deadlock.
            let (limits, pause) =
                (StepLimit::from(0).resolve(&self.shared.app).ok(), Some(work.clone()));
            *self.shared.lock_limit() =
                LimitState { limits, pause, is_paused: true, ..LimitState::default() };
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
        run_call(|| {
            check_not_skippable()?;
            let is_input_hook = self.shared.recorder.is_hook_thread();
            ensure!(is_input_hook && self.shared.input_name == Self::INPUT_NAME, HOOK_THREAD_ERROR);
            let state = self.shared.lock_limit().clone();
            let call = self.start_limit_call(&"before the marker")?;
            let is_checked = call.is_err();
            let pause_limits =
                self.end_limit_call(call, || self.prepare_change(&change, &state))?;
            let (limits, should_wait) = match change {
                Change::Limit(limits) => (limits, false),
                Change::RunTo(limits) => (Some(limits), true),
                Change::Pause { is_by_type } => (
                    pause_limits.map(|it| self.complete_limits(&it, is_by_type)).transpose()?,
                    true,
                ),
            };
            let (is_last, marker_count) =
                (self.count_skipped_markers() <= 1, state.marker_count + 1);
            // Other threads check the pause, and must not take this one for that of a replay's last marker.
            self.shared.lock_limit().pause = None;
            self.send_marker()?;
            let (call, stored_pause) = self.start_change_call(&limits, should_wait)?;
            let repeated_pause =
                stored_pause.as_ref().map_or(state.repeated_pause, |_| limits.clone());
            let is_same_pause = should_wait && limits == state.limits;
            let held_gate = self.get_held_gate().filter(|_| should_wait);
            *self.shared.lock_limit() = LimitState {
                held_gate: held_gate.or(state.held_gate.clone().filter(|_| is_same_pause)),
                limits: limits.clone(),
                is_paused: should_wait,
                marker_count,
                repeated_pause: repeated_pause.clone(),
                ..LimitState::default()
            };
            if marker_count == 1 {
                self.start_send_watch()?;
            }
            let mut is_held = false;
            if is_last {
                self.shared.limit.repeated_pause.get().map(|it| it.get_or_init(|| repeated_pause));
                if let Some(limits) = limits.as_ref().filter(|_| !is_checked) {
                    self.shared.control_steps().check_limits(limits)?;
                }
                if let Some((gate, limits)) = state.held_gate.zip(state.limits)
                    && !is_same_pause
                {
                    gate.release_paused_retries(&limits)?;
                }
                is_held = self.apply_change(limits.as_ref(), should_wait, stored_pause.as_ref())?;
                self.acknowledge_markers(marker_count)?;
            }
            if should_wait {
                self.end_held_part()?;
            }
            let goal = limits.as_ref().filter(|_| should_wait && is_last);
            let result: ChangeResult = self.end_limit_call(call, || {
                let pause = goal.map(|limits| self.wait_for_pause(limits, is_held)).transpose()?;
                Ok(ChangeResult { limits: limits.clone(), pause })
            })?;
            self.shared.lock_limit().pause = result.pause;
            Ok(limits.iter().flat_map(StepCounts::values).copied().max().unwrap_or(0))
        })
    }

    /// Sets the hook's limits in one request. Returns whether they hold the timers.
    fn apply_change(
        &self,
        limits: Option<&StepCounts>,
        should_wait: bool,
        stored_pause: Option<&BlockedWork>,
    ) -> Result<bool> {
        let (client, mut next) =
            (self.get_live_client(), self.shared.control_steps().build_limits(limits));
        if let Some(work) = stored_pause {
            (next.are_timers_held, next.held_senders) = (true, Some(work.build_held_senders()));
        } else if should_wait {
            // The run may be at `limits` already, so a hold stays until a cut shows that it is not.
            for held in client.list_run_limits([LimitOwner::Hook, LimitOwner::Launch])? {
                if held.is_frozen() || held.are_timers_held && held.step_limits == next.step_limits
                {
                    let senders = next.held_senders.take().into_iter().chain(held.held_senders);
                    (next.are_timers_held, next.held_senders) =
                        (true, senders.reduce(HeldSenders::merge));
                }
            }
        }
        client.set_run_limits(LimitOwner::Hook, &next)?;
        Ok(next.are_timers_held)
    }

    /// Adapts the stored limits of a pause to the current types.
    fn complete_limits(&self, stored: &StepCounts, is_by_type: bool) -> Result<StepCounts> {
        let highest = stored.values().copied().max().filter(|_| !is_by_type).unwrap_or(0);
        let mut limits = StepLimit::from(highest).resolve(&self.shared.app)?;
        limits.iter_mut().for_each(|(group, it)| *it = *stored.get(group).unwrap_or(it));
        Ok(limits)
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

    /// Starts the second call of a change, and returns its stored pause. It fails if accepted input has
    /// followed another limit.
    fn start_change_call(
        &self,
        limits: &Option<StepCounts>,
        should_wait: bool,
    ) -> Result<(StartedCall, Option<BlockedWork>)> {
        let call = match self.take_version_4_change(limits, should_wait)? {
            Some(Ok(bytes)) => {
                let pause =
                    postcard::from_bytes::<Option<BlockedWorkVersion4>>(&bytes)?.map(Into::into);
                Ok(Ok(postcard::to_stdvec(&ChangeResult { limits: limits.clone(), pause })?))
            }
            Some(failure) => Ok(failure),
            None => self.start_limit_call(&build_change_arguments(limits, should_wait))?,
        };
        let Ok(Ok(bytes)) = &call else { return Ok((call, None)) };
        let stored: ChangeResult = postcard::from_bytes(bytes)?;
        if let (Some(old), Some(new)) = (&stored.limits, limits)
            && old.iter().any(|(group, old)| new.get(group).is_some_and(|new| new != old))
        {
            let [old, new] = [old, new].map(|it| self.shared.app.display_steps(it));
            let difference = format!(
                "a change of the step limit to {new} differs from an earlier driver's call, which was to {old}"
            );
            self.shared.recorder.update_log(|log| log.reject_call(&difference)).transpose()?;
        }
        Ok((call, stored.pause))
    }

    /// Format version 4 has only a digest of the limits, which lack the types that were added since.
    /// So this tries each subset of the types.
    fn take_version_4_change(
        &self,
        limits: &Option<StepCounts>,
        should_wait: bool,
    ) -> Result<Option<CallResult>> {
        let arguments = postcard::to_stdvec(&build_change_arguments(limits, should_wait))?;
        let is_other =
            |log: &mut super::InputLog| log.has_other_call(CallKind::StepLimit, &arguments);
        if self.shared.recorder.update_log(is_other) != Some(true) {
            return Ok(None);
        }
        let type_count = limits.as_ref().map_or(0, StepCounts::len);
        for added_mask in 0..1_u32 << type_count.min(MAX_ADDED_TYPE_COUNT) {
            let old_limits = limits.as_ref().map(|limits| {
                let limits = (0..)
                    .zip(limits.iter().rev())
                    .filter(|(index, _)| added_mask.unbounded_shr(*index) & 1 == 0);
                StepCounts::from_iter(limits.map(|(_, (group, limit))| (*group, *limit)))
            });
            if let Some(result) = self.take_version_4_result(&(old_limits, should_wait))? {
                return Ok(Some(result));
            }
        }
        Ok(None)
    }

    /// Returns the result of the next call, if format version 4 has stored it with `arguments`.
    fn take_version_4_result(&self, arguments: &impl Serialize) -> Result<Option<CallResult>> {
        let bytes = postcard::to_stdvec(arguments)?;
        match self
            .shared
            .recorder
            .update_log(|log| log.has_stored_call(CallKind::StepLimit, &bytes))
        {
            Some(true) => Ok(self.start_limit_call(arguments)?.ok()),
            _ => Ok(None),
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
        decode_result(match call {
            Ok(result) => result,
            Err(call) => {
                self.wait_for_replay(CallKind::StepLimit.get_name(), true)?;
                self.flush_input()?;
                let result = compute().and_then(|value| Ok(postcard::to_stdvec(&value)?));
                if let Some(call) = call {
                    let encode = |error: &anyhow::Error| Some(encode_failure(error));
                    self.shared.recorder.end_call(call, result.as_deref(), encode);
                }
                Ok(result?)
            }
        })
    }

    /// Returns once the marker is accepted.
    fn send_marker(&self) -> Result<()> {
        let is_new = self.count_skipped_markers() == 0;
        self.send_to(ActorId::for_client(&self.shared.get_marker_name()), &[][..] as &[u8])?;
        if is_new {
            self.wait_for_replay(CallKind::StepLimit.get_name(), true)?;
            self.flush_input()?;
        }
        Ok(())
    }

    /// Returns how many accepted markers the hook has not repeated yet.
    pub(super) fn count_skipped_markers(&self) -> u64 {
        let recipient = ActorId::for_client(&self.shared.get_marker_name());
        self.lock_input().skip_counts.get(&recipient).copied().unwrap_or(0)
    }

    fn acknowledge_markers(&self, marker_count: u64) -> Result<()> {
        let Shared { cluster, app, limit, live_client, .. } = &*self.shared;
        if limit.marker_client.get().is_none() {
            let name = self.shared.get_marker_name();
            let client = Client::connect_with_timeout(cluster, app, &name, INPUT_TIMEOUT)?;
            let is_acknowledged =
                live_client.get_handled_total(ActorId::for_client(&name))? >= marker_count;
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
    pub(super) fn control_steps(&self) -> StepControl<'_> {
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

    pub(super) fn lock_limit(&self) -> MutexGuard<'_, LimitState> {
        self.limit.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Of a change's second call.
fn build_change_arguments(limits: &Option<StepCounts>, should_wait: bool) -> impl Serialize {
    ("after the marker", limits.is_some(), should_wait)
}

fn decode_result<T: DeserializeOwned>(result: CallResult) -> Result<T> {
    Ok(postcard::from_bytes(&result.map_err(|bytes| decode_failure(&bytes))?)?)
}

/// A type that is added to a run of format version 4 must be among this many highest groups.
const MAX_ADDED_TYPE_COUNT: usize = 20;
const HOOK_THREAD_ERROR: &str =
    "only on_start and on_continue can change the step limit, on the hook's own thread";
