//! Changes the limit that all clients share.
//!
//! Each change is one compare-and-swap to an absolute target, after the client's earlier sends. A
//! target that an actor may have passed is checked under a *freeze*, which is stored beside the
//! limit and expires with its client.

use std::sync::{MutexGuard, PoisonError};
use std::time::Duration;

use seqmail_core::format::client::Administration;
use seqmail_core::placement::{StepCounts, VersionedRunLimits};

use super::{BlockedWork, PauseWait, StepControl, StepError, StepLimit, WaitGoal};
use crate::client::driver::Deadline;
use crate::{ClientError, RunLimits};

/// It doubles each time that the check outlasts it.
const MIN_FREEZE_LEASE: Duration = Duration::from_secs(10);
/// A freeze that cannot be ended within this time expires by itself.
const UNFREEZE_TIMEOUT: Duration = Duration::from_secs(2);

/// What a client remembers of its own calls.
#[derive(Default)]
pub(in crate::client) struct StepHistory {
    /// The table's value for the pause that the next two fields describe.
    step_limits: Option<StepCounts>,
    /// What waited for the steps at the start of that pause.
    blocked_work: Option<BlockedWork>,
    /// The number of sends when a call has reported that the pause's messages do not end.
    endless_send_count: Option<u64>,
    /// The index of the first send since the last change or pause.
    first_send_index: u64,
    failed_advance: Option<Advance>,
}

/// One call of `advance_steps`. A repetition after its failure keeps the target.
#[doc(hidden)]
#[derive(Clone)]
pub struct Advance {
    id: u64,
    pub count: StepLimit,
    pub start: StepCounts,
    pub target: StepCounts,
}

#[derive(Clone, Copy)]
enum Change<'a> {
    Limit(Option<&'a StepCounts>),
    RunTo(&'a StepCounts),
    Advance(&'a Advance),
    Pause { is_by_type: bool },
}

impl<'a> StepControl<'a> {
    /// Lets the steps before `limit` run, and returns without waiting for them. It fails and
    /// changes nothing if an actor has run more.
    pub fn set_step_limit(self, limit: impl Into<StepLimit>) -> Result<(), StepError> {
        self.change_limits(Change::Limit(Some(&limit.into().resolve(self.app)?))).map(drop)
    }

    /// Like [`StepControl::set_step_limit`], and waits until the run is paused there.
    pub fn run_to_step(self, limit: impl Into<StepLimit>) -> Result<(), StepError> {
        self.change_and_pause(Change::RunTo(&limit.into().resolve(self.app)?)).map(drop)
    }

    /// Pauses the run at the highest step that any actor has reached, and returns that step.
    pub fn pause_steps(self) -> Result<u64, StepError> {
        self.pause_at_highest_steps(false)
    }

    /// For types with different step rates: pauses each at its own highest step, and returns the highest.
    pub fn pause_each_type(self) -> Result<u64, StepError> {
        self.pause_at_highest_steps(true)
    }

    /// Runs to the limit plus `count`, and returns the highest step. If it fails, an equal call of
    /// this client continues to the same step, unless another client has changed the limit.
    pub fn advance_steps(self, count: impl Into<StepLimit>) -> Result<u64, StepError> {
        let limits = self.get_own_limits()?.step_limits.filter(|limits| !limits.is_empty());
        let limits = limits.map(|limits| self.select_step_types(&limits));
        let failed_advance = self.lock_history().failed_advance.clone();
        let advance = self.plan_advance(limits, count.into(), failed_advance)?;
        let result = self.change_and_pause(Change::Advance(&advance));
        let is_repeatable = !matches!(result, Ok(_) | Err(StepError::Replaced));
        self.lock_history().failed_advance = is_repeatable.then_some(advance);
        result
    }

    /// Removes the limit.
    pub fn release_steps(self) -> Result<(), StepError> {
        self.change_limits(Change::Limit(None)).map(drop)
    }

    /// `limits` are the current ones, and `failed_advance` is the last change if that has failed.
    #[doc(hidden)]
    pub fn plan_advance(
        self,
        limits: Option<StepCounts>,
        count: StepLimit,
        failed_advance: Option<Advance>,
    ) -> Result<Advance, StepError> {
        if let Some(advance) = failed_advance.filter(|advance| advance.count == count) {
            return Ok(advance);
        }
        let (start, mut target) = (limits.ok_or(StepError::NotLimited)?, count.resolve(self.app)?);
        for (group, sum) in &mut target {
            *sum = sum.saturating_add(start.get(group).copied().unwrap_or(0));
        }
        Ok(Advance { id: generate_id()?, count, start, target })
    }

    fn pause_at_highest_steps(self, is_by_type: bool) -> Result<u64, StepError> {
        StepLimit::AllTypes(0).resolve(self.app)?;
        self.change_and_pause(Change::Pause { is_by_type })
    }

    fn change_and_pause(self, change: Change) -> Result<u64, StepError> {
        let limits = self.change_limits(change)?.expect("a pause has limits");
        let result = self.start_wait(WaitGoal::Pause(limits.clone())).wait_with_timeout();
        let first_send_index = self.client.shared.lock().started_send_count;
        let blocked_work = result.as_ref().ok().cloned();
        *self.lock_history() = StepHistory {
            step_limits: self.build_limits(Some(&limits)).step_limits,
            blocked_work,
            first_send_index,
            ..StepHistory::default()
        };
        result.map(|_| limits.values().copied().max().unwrap_or(0))
    }

    /// Returns the new limits.
    fn change_limits(self, change: Change) -> Result<Option<StepCounts>, StepError> {
        let mut lease = MIN_FREEZE_LEASE;
        loop {
            let old_limits = self.get_own_limits()?;
            if let Change::Advance(advance) = change {
                self.check_advance(advance, &old_limits)?;
            }
            match self.try_change(change, &old_limits, &mut lease) {
                Err(StepError::Replaced) => {}
                result => {
                    let limits = result?;
                    let first_send_index = self.client.shared.lock().started_send_count;
                    *self.lock_history() = StepHistory { first_send_index, ..Default::default() };
                    return Ok(limits);
                }
            }
        }
    }

    /// Fails unless `old_limits` are the start of `advance`, or its own earlier attempt has set them.
    fn check_advance(self, advance: &Advance, old_limits: &RunLimits) -> Result<(), StepError> {
        let limits = old_limits.step_limits.as_ref().map(|it| self.select_step_types(it));
        let deadline = self.client.shared.start_deadline("advance_steps");
        let is_current = limits.as_ref() == Some(&advance.start)
            || limits.as_ref() == Some(&advance.target)
                && self.client.wait_for_table(deadline, 1)?.limits.advance_id == advance.id;
        if is_current { Ok(()) } else { Err(StepError::Replaced) }
    }

    /// Fails with `Replaced` if the limit is no longer that of `old_limits`, or `lease` has expired.
    fn try_change(
        self,
        change: Change,
        old_limits: &RunLimits,
        lease: &mut Duration,
    ) -> Result<Option<StepCounts>, StepError> {
        let old_steps = old_limits.step_limits.as_ref();
        let pause_steps = old_steps.filter(|it| old_limits.are_timers_held && !it.is_empty());
        let pause_steps = pause_steps.map(|it| self.select_step_types(it));
        let target = match change {
            Change::Limit(limits) => limits,
            Change::RunTo(limits) | Change::Advance(Advance { target: limits, .. }) => Some(limits),
            Change::Pause { is_by_type } if pause_steps.is_none() => {
                self.client.wait_for_sends(u64::MAX)?;
                let choose = |counts| self.choose_pause_limits(counts, is_by_type);
                return self.swap_frozen(old_steps, lease, choose).map(Some);
            }
            Change::Pause { .. } => pause_steps.as_ref(),
        };
        self.complete_messages(old_limits, target, matches!(change, Change::Limit(_)))?;
        if let Some(target) = target.filter(|target| !self.is_raised(old_steps, target)) {
            let check = |counts| self.check_step_counts(counts, target).map(|()| target.clone());
            return self.swap_frozen(old_steps, lease, check).map(Some);
        }
        // A pause continues without a gap, in which a timer could fire.
        let keeps_pause = !matches!(change, Change::Limit(_)) && target == pause_steps.as_ref();
        let limits = if keeps_pause { old_limits.clone() } else { self.build_limits(target) };
        let limits = RunLimits { step_limits: self.build_limits(target).step_limits, ..limits };
        let advance_id =
            if let Change::Advance(advance) = change { Some(advance.id) } else { None };
        self.swap_limits(old_steps, &limits, None, advance_id).map(|()| target.cloned())
    }

    /// Waits until what must precede the steps of `target` is handled. `may_skip` exempts messages
    /// that an error has reported as endless.
    fn complete_messages(
        self,
        old_limits: &RunLimits,
        target: Option<&StepCounts>,
        may_skip: bool,
    ) -> Result<(), StepError> {
        let (is_paused, mut history) = (old_limits.are_timers_held, self.lock_history());
        if history.step_limits != old_limits.step_limits {
            history.step_limits.clone_from(&old_limits.step_limits);
            (history.blocked_work, history.endless_send_count) = (None, None);
        }
        let first_send_index = if is_paused { history.first_send_index } else { u64::MAX };
        drop(history);
        self.client.wait_for_sends(first_send_index)?;
        let state = self.client.shared.lock();
        let (refusal, send_count) =
            (state.unseen_refusals.find_unreported(first_send_index), state.started_send_count);
        drop(state);
        // After each of these errors a repeated call continues, since nothing else could.
        if let Some((actor, error)) = refusal {
            self.lock_history().first_send_index = send_count;
            return Err(StepError::RefusedMessage { actor: self.app.format_address(actor), error });
        } else if may_skip && self.lock_history().endless_send_count == Some(send_count)
            || !(is_paused
                || self.is_reached_limit_raised(old_limits.step_limits.as_ref(), target)?)
        {
            return Ok(());
        }
        self.client.check_application(self.app)?;
        let mut wait = self.start_wait(WaitGoal::Messages);
        let result = wait.wait_with_timeout();
        if result.is_err() && self.has_endless_messages(&wait) {
            self.lock_history().endless_send_count = Some(send_count);
            return Err(StepError::EndlessMessages(wait.describe_obstacle()));
        }
        let work = result?;
        let earlier_work = self.lock_history().blocked_work.replace(work.clone());
        let is_own = |sender| Some(sender) == self.client.get_id();
        // Another client has paused the run, or this one has restarted.
        let held_senders = old_limits.held_senders.as_ref().filter(|_| earlier_work.is_none());
        let recipient = (work.find_new_recipient(earlier_work.as_ref(), is_own))
            .or_else(|| work.find_caused_recipient(held_senders?));
        match recipient.filter(|_| is_paused) {
            Some(actor) => Err(StepError::BlockedMessage(self.app.format_address(actor))),
            None => Ok(()),
        }
    }

    /// Sets the limits that `choose` returns for each type's step count.
    fn swap_frozen(
        self,
        old_steps: Option<&StepCounts>,
        lease: &mut Duration,
        choose: impl FnOnce(StepCounts) -> Result<StepCounts, StepError>,
    ) -> Result<StepCounts, StepError> {
        self.client.check_application(self.app)?;
        let id = generate_id()?;
        let set_freeze = |lease: Option<Duration>, deadline| {
            self.client.update_all_limits(deadline, |limits| {
                let mut limits = limits.clone();
                limits.freezes.remove(&id);
                limits.freezes.extend(lease.map(|lease| (id, lease)));
                limits
            })
        };
        let swap = || {
            set_freeze(Some(*lease), self.client.shared.start_deadline("set_run_limits"))?;
            let limits = choose(self.count_steps()?)?;
            self.swap_limits(old_steps, &self.build_limits(Some(&limits)), Some(id), None)
                .map(|()| limits)
        };
        let deadline = Deadline::new("the freeze", *lease);
        let result = swap();
        if result.is_err() {
            let _ = set_freeze(None, Deadline::new("unfreeze", UNFREEZE_TIMEOUT));
            *lease *= 1 + u32::from(deadline.get_remaining().is_zero());
        }
        result
    }

    /// Also ends the freeze `freeze_id`, which must still exist. It raises the version even without a
    /// change, which voids the swap that a fenced client of this name has prepared.
    fn swap_limits(
        self,
        old_steps: Option<&StepCounts>,
        limits: &RunLimits,
        freeze_id: Option<u64>,
        advance_id: Option<u64>,
    ) -> Result<(), StepError> {
        let (client, deadline) = (self.client, self.client.shared.start_deadline("set_run_limits"));
        let has_freeze =
            |all: &VersionedRunLimits| freeze_id.map(|id| all.freezes.contains_key(&id));
        let mut table = client.fetch_table_for_change(deadline, |_| true)?;
        while table.limits.step_limits.get(&self.owner) == old_steps
            && has_freeze(&table.limits) != Some(false)
        {
            let mut next = table.limits.with_limits(self.owner, limits);
            next.freezes.retain(|id, _| Some(*id) != freeze_id);
            next.advance_id = advance_id.unwrap_or(next.advance_id);
            client.confirm_session(deadline)?;
            client.administer(Administration::SetRunLimits(next), deadline)?;
            table = client.wait_for_table(deadline, 1)?;
            if table.limits.get_limits(self.owner) == *limits
                && has_freeze(&table.limits) != Some(true)
                && advance_id.is_none_or(|id| id == table.limits.advance_id)
            {
                return Ok(());
            }
        }
        Err(StepError::Replaced)
    }

    /// Fails for a fenced client, and for a hook's, whose calls the next driver would repeat.
    fn get_own_limits(self) -> Result<RunLimits, StepError> {
        self.client.disabled_send_reason.map_or(Ok(()), |_| Err(StepError::HookClient))?;
        self.client.check_fence()?;
        Ok(self.client.get_run_limits(self.owner)?)
    }

    fn has_endless_messages(self, wait: &PauseWait) -> bool {
        wait.has_endless_messages(self.client.shared.lock().timeout)
    }

    fn lock_history(self) -> MutexGuard<'a, StepHistory> {
        self.client.step_history.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn generate_id() -> Result<u64, ClientError> {
    getrandom::u64().map_err(|error| ClientError::Driver(error.to_string()))
}
