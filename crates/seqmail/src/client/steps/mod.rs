//! Controls a run by step number, with the limits of `placement/run_limits.rs` in the core.

mod blocked_work;
mod limit;
mod pause_wait;

use std::sync::PoisonError;

use seqmail_core::format::client::Administration;
use seqmail_core::placement::{LimitOwner, StepCounts};

pub use self::blocked_work::BlockedWork;
use self::limit::format_type;
pub use self::limit::{StepError, StepLimit};
pub use self::pause_wait::{PauseWait, WaitGoal};
use super::{Client, ClientError};
use crate::{App, RunLimits, Table};

/// Limits, pauses and advances the steps of a cluster. See [`Client::control_steps`].
///
/// A run is *paused at step n* when all its step actors have run the steps before `n`, its messages are
/// handled and its timers are held. Messages that are sent then are handled before step `n`.
#[derive(Clone, Copy)]
pub struct StepControl<'a> {
    client: &'a Client,
    app: &'a App,
    owner: LimitOwner,
}

impl Client {
    /// All clients share one limit, which outlasts them and any failure, and no restore. A wait
    /// fails after the client's timeout without progress, and leaves the limit.
    pub fn control_steps<'a>(&'a self, app: &'a App) -> StepControl<'a> {
        StepControl { client: self, app, owner: LimitOwner::Client }
    }

    /// Returns the limits of `owner` in the controller's current table.
    pub fn get_run_limits(&self, owner: LimitOwner) -> Result<RunLimits, ClientError> {
        let deadline = self.shared.start_deadline("get_run_limits");
        Ok(self.fetch_table_for_change(deadline, |_| true)?.limits.get_limits(owner))
    }

    /// Like [`Client::continue_run`], and removes the clients' step limit.
    #[doc(hidden)]
    pub fn continue_run_and_steps(&self, app: &App) -> Result<(), StepError> {
        self.continue_run()?;
        // That call has made the table current. Only the leader could confirm it again.
        let table = self.wait_for_table(self.shared.start_deadline("continue_run"), 1)?;
        match table.limits.get_limits(LimitOwner::Client) == RunLimits::NONE {
            true => Ok(()),
            false => self.control_steps(app).release_steps(),
        }
    }

    /// Sets which steps and timers `owner` allows, until its next call. A cut that this client
    /// takes afterwards precedes no turn that `limits` forbids.
    pub fn set_run_limits(&self, owner: LimitOwner, limits: &RunLimits) -> Result<(), ClientError> {
        self.update_run_limits(owner, |_| limits.clone()).map(drop)
    }

    /// Voids every change of the limits that another process has prepared and not yet requested.
    #[doc(hidden)]
    pub fn fence_run_limits(&self) -> Result<(), ClientError> {
        let deadline = self.shared.start_deadline("fence_run_limits");
        let (table, owner) = (self.fetch_table_for_change(deadline, |_| true)?, LimitOwner::Launch);
        self.check_fence()?;
        let (expected_version, limits) = (table.limits.version, table.limits.get_limits(owner));
        self.administer(Administration::SetRunLimits { expected_version, owner, limits }, deadline)
            .map(drop)
    }

    /// Repeats `update` until the table has a value that it leaves as it is, and returns that.
    fn update_run_limits(
        &self,
        owner: LimitOwner,
        update: impl Fn(RunLimits) -> RunLimits,
    ) -> Result<RunLimits, ClientError> {
        let deadline = self.shared.start_deadline("set_run_limits");
        let find_change = |table: &Table| {
            let limits = table.limits.get_limits(owner);
            Some(update(limits.clone())).filter(|new_limits| *new_limits != limits)
        };
        let mut table = self.fetch_table_for_change(deadline, |it| find_change(it).is_none())?;
        loop {
            self.check_fence()?;
            let Some(limits) = find_change(&table) else {
                return Ok(table.limits.get_limits(owner));
            };
            let expected_version = table.limits.version;
            let request = Administration::SetRunLimits { expected_version, owner, limits };
            self.administer(request, deadline)?;
            table = self.wait_for_table(deadline, 1)?;
        }
    }
}

impl StepControl<'_> {
    /// Lets the steps before `limit` run, and returns without waiting for them. It fails and
    /// changes nothing if an actor has run more.
    pub fn set_step_limit(self, limit: impl Into<StepLimit>) -> Result<(), StepError> {
        self.change_limits(Some(&limit.into().resolve(self.app)?))
    }

    /// Like [`StepControl::set_step_limit`], and waits until the run is paused there.
    pub fn run_to_step(self, limit: impl Into<StepLimit>) -> Result<(), StepError> {
        let limits = limit.into().resolve(self.app)?;
        self.change_limits(Some(&limits))?;
        self.wait_for_pause(&limits).map(drop)
    }

    /// Pauses the run at the highest step that any actor has reached, and returns that step.
    pub fn pause_steps(self) -> Result<u64, StepError> {
        self.pause_at_highest_steps(false)
    }

    /// For types with different step rates: pauses each at its own highest step, and returns the highest.
    pub fn pause_each_type(self) -> Result<u64, StepError> {
        self.pause_at_highest_steps(true)
    }

    /// Runs to the limit plus `count`, and returns the highest step.
    pub fn advance_steps(self, count: impl Into<StepLimit>) -> Result<u64, StepError> {
        let limits = self.add_steps(self.get_step_limits()?.as_ref(), &count.into())?;
        self.change_limits(Some(&limits))?;
        self.wait_for_pause(&limits)
    }

    /// Removes the limit.
    pub fn release_steps(self) -> Result<(), StepError> {
        self.change_limits(None)
    }

    fn pause_at_highest_steps(self, is_by_type: bool) -> Result<u64, StepError> {
        let limits = match self.get_own_limits()? {
            RunLimits { step_limits: Some(limits), are_timers_held: true }
                if !limits.is_empty() =>
            {
                self.select_step_types(&limits)
            }
            _ => {
                let limits = self.freeze_at_highest_steps(is_by_type)?;
                self.apply_limits(Some(&limits)).map(|()| limits)?
            }
        };
        self.wait_for_pause(&limits)
    }

    fn change_limits(self, limits: Option<&StepCounts>) -> Result<(), StepError> {
        let RunLimits { step_limits, are_timers_held } = self.get_own_limits()?;
        if are_timers_held {
            self.client.check_application(self.app)?;
            let work = self.start_wait(WaitGoal::Messages).wait_with_timeout()?;
            // A repeated call continues, since nothing else could make room.
            let earlier_work = self.replace_last_pause(Some(work.clone()));
            let is_own = |sender| Some(sender) == self.client.get_id();
            if let Some(actor) = work.find_new_recipient(earlier_work.as_ref(), is_own) {
                return Err(StepError::BlockedMessage(self.app.format_address(actor)));
            }
        } else if self.is_reached_limit_raised(step_limits.as_ref(), limits)? {
            self.client.check_application(self.app)?;
            self.start_wait(WaitGoal::Messages).wait_with_timeout()?;
        }
        limits.map_or(Ok(()), |limits| self.check_limits(limits))?;
        self.replace_last_pause(None);
        self.apply_limits(limits)
    }

    fn wait_for_pause(self, limits: &StepCounts) -> Result<u64, StepError> {
        let work = self.start_wait(WaitGoal::Pause(limits.clone())).wait_with_timeout()?;
        self.replace_last_pause(Some(work));
        Ok(limits.values().copied().max().unwrap_or(0))
    }

    /// Fails for a hook's client, whose calls the next driver would repeat.
    fn get_own_limits(self) -> Result<RunLimits, StepError> {
        self.client.disabled_send_reason.map_or(Ok(()), |_| Err(StepError::HookClient))?;
        Ok(self.client.get_run_limits(self.owner)?)
    }

    fn replace_last_pause(self, work: Option<BlockedWork>) -> Option<BlockedWork> {
        let mut last_pause = self.client.last_pause.lock().unwrap_or_else(PoisonError::into_inner);
        std::mem::replace(&mut last_pause, work)
    }
}

/// The stages, for `launch`. Each `StepCounts` is a result of [`StepLimit::resolve`].
#[doc(hidden)]
impl<'a> StepControl<'a> {
    #[must_use]
    pub fn with_owner(self, owner: LimitOwner) -> Self {
        Self { owner, ..self }
    }

    /// Returns `None` also while the steps are frozen.
    pub fn get_step_limits(self) -> Result<Option<StepCounts>, StepError> {
        let limits = self.client.get_run_limits(self.owner)?.step_limits;
        Ok(limits.filter(|it| !it.is_empty()).map(|limits| self.select_step_types(&limits)))
    }

    pub fn add_steps(
        self,
        limits: Option<&StepCounts>,
        count: &StepLimit,
    ) -> Result<StepCounts, StepError> {
        let (limits, mut sums) = (limits.ok_or(StepError::NotLimited)?, count.resolve(self.app)?);
        for (group, sum) in &mut sums {
            *sum = sum.saturating_add(limits.get(group).copied().unwrap_or(0));
        }
        Ok(sums)
    }

    /// Returns the lowest limits that no actor has passed. The steps stay frozen, unless it fails.
    pub fn freeze_at_highest_steps(self, is_by_type: bool) -> Result<StepCounts, StepError> {
        StepLimit::AllTypes(0).resolve(self.app)?;
        self.run_frozen(|counts| {
            let highest = StepLimit::AllTypes(counts.values().copied().max().unwrap_or(0));
            if is_by_type { Ok(counts) } else { highest.resolve(self.app) }
        })
    }

    /// Fails if an actor has passed `limits`. Otherwise none does until `apply_limits`.
    pub fn check_limits(self, limits: &StepCounts) -> Result<(), StepError> {
        let is_raised =
            |old_limits: StepCounts| old_limits.iter().all(|(id, old)| *old <= limits[id]);
        if self.get_step_limits()?.is_some_and(is_raised) {
            return Ok(());
        }
        self.run_frozen(|counts| match counts.into_iter().find(|(id, count)| *count > limits[id]) {
            Some((group, step_count)) => {
                let name = format_type(self.app, group);
                Err(StepError::Passed { name, limit: limits[&group], step_count })
            }
            None => Ok(()),
        })
    }

    /// Whether `new_limits` allows further steps, and an actor is at `old_limits`. The messages so
    /// far must then precede the change, even if no call has waited for a pause.
    pub fn is_reached_limit_raised(
        self,
        old_limits: Option<&StepCounts>,
        new_limits: Option<&StepCounts>,
    ) -> Result<bool, StepError> {
        let Some(old_limits) = old_limits.map(|it| self.select_step_types(it)) else {
            return Ok(false);
        };
        if new_limits.is_some_and(|new| old_limits.iter().all(|(id, old)| new[id] <= *old)) {
            return Ok(false);
        }
        let mut wait = self.start_wait(WaitGoal::Steps(old_limits));
        wait.check_goal().map(|_| wait.is_limit_reached())
    }

    /// It also lets the timers run.
    pub fn apply_limits(self, limits: Option<&StepCounts>) -> Result<(), StepError> {
        let step_limits = limits.map(|limits| self.add_reductions(limits));
        Ok(self
            .client
            .set_run_limits(self.owner, &RunLimits { step_limits, are_timers_held: false })?)
    }

    pub fn start_wait(self, goal: WaitGoal) -> PauseWait<'a> {
        PauseWait::new(self, goal)
    }

    /// Passes each type's step count to `check`, and restores the earlier limits after an error.
    fn run_frozen<T>(
        self,
        check: impl FnOnce(StepCounts) -> Result<T, StepError>,
    ) -> Result<T, StepError> {
        self.client.check_application(self.app)?;
        let earlier_limits = self.client.get_run_limits(self.owner)?;
        let count_steps = || {
            self.client.set_run_limits(self.owner, &RunLimits::FROZEN)?;
            check(self.select_step_types(&self.client.measure_backlog(self.app)?.step_counts))
        };
        count_steps().or_else(|error| {
            self.client.set_run_limits(self.owner, &earlier_limits)?;
            Err(error)
        })
    }

    fn select_step_types(self, counts: &StepCounts) -> StepCounts {
        let get_count = |group| (group, counts.get(&group).copied().unwrap_or(0));
        self.app.iter_step_types().map(get_count).collect()
    }

    /// A reducer's step `n` votes for step `n` or a later one, so the highest limit is enough. One
    /// that a broadcast has taken beyond it only waits.
    fn add_reductions(self, limits: &StepCounts) -> StepCounts {
        let highest = limits.values().copied().max().unwrap_or(0);
        let groups = self.app.get_groups().filter(|info| self.app.is_reduction(info.id));
        groups.map(|info| (info.id, highest)).chain(limits.clone()).collect()
    }
}

impl Client {
    /// An anonymous client connects to any application, whose types `app` would misname.
    fn check_application(&self, app: &App) -> Result<(), StepError> {
        let status = self.get_status()?;
        let mut nodes = status.nodes.iter().flat_map(|node| &node.status);
        nodes.find(|node| node.application != app.get_identity()).map_or(Ok(()), |node| {
            let (found, expected) = (node.application.clone(), app.get_identity().to_owned());
            Err(crate::CheckpointError::OtherApplication { found, expected }.into())
        })
    }
}
