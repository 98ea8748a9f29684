//! Controls a run by step number, with the limits of `placement/run_limits.rs` in the core.

mod blocked_work;
mod client_limit;
mod limit;
mod pause_wait;

use seqmail_core::format::client::Administration;
use seqmail_core::placement::{LimitOwner, StepCounts, VersionedRunLimits};

pub use self::blocked_work::{BlockedWork, BlockedWorkVersion4};
pub use self::client_limit::Advance;
pub(super) use self::client_limit::StepHistory;
use self::limit::format_type;
pub use self::limit::{StepError, StepLimit};
pub use self::pause_wait::{PauseWait, WaitGoal};
use super::driver::Deadline;
use super::{Client, ClientError};
use crate::{App, RunLimits, Table};

/// Limits, pauses and advances the steps of a cluster. See [`Client::control_steps`].
///
/// A run is *paused at step n* when all its step actors have run the steps before `n`, its messages are
/// handled, and its timers and the senders that wait for room are held. Messages that are sent then
/// are handled before step `n`.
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
        self.list_run_limits([owner]).map(|[limits]| limits)
    }

    /// Like [`Client::get_run_limits`], for several owners.
    #[doc(hidden)]
    pub fn list_run_limits<const N: usize>(
        &self,
        owners: [LimitOwner; N],
    ) -> Result<[RunLimits; N], ClientError> {
        let table =
            self.fetch_table_for_change(self.shared.start_deadline("get_run_limits"), |_| true)?;
        Ok(owners.map(|owner| table.limits.get_limits(owner)))
    }

    /// Like [`Client::continue_run`], and removes the clients' step limit, also if the messages of
    /// its pause are not handled in time.
    #[doc(hidden)]
    pub fn continue_run_and_steps(&self, app: &App) -> Result<(), StepError> {
        self.continue_run()?;
        // That call has made the table current. Only the leader could confirm it again.
        let table = self.wait_for_table(self.shared.start_deadline("continue_run"), 1)?;
        if table.limits.get_limits(LimitOwner::Client) != RunLimits::NONE
            && let Err(error) = self.control_steps(app).release_steps()
        {
            self.set_run_limits(LimitOwner::Client, &RunLimits::NONE)?;
            let cause = match error {
                StepError::EndlessMessages(obstacle) => obstacle,
                error => error.to_string(),
            };
            tracing::warn!("messages of the pause may be handled after later steps: {cause}");
        }
        Ok(())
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
        let table = self.fetch_table_for_change(deadline, |_| true)?;
        self.administer(Administration::SetRunLimits(table.limits.clone()), deadline)
    }

    /// Repeats `update` until the table has a value that it leaves as it is, and returns that.
    fn update_run_limits(
        &self,
        owner: LimitOwner,
        update: impl Fn(RunLimits) -> RunLimits,
    ) -> Result<RunLimits, ClientError> {
        let deadline = self.shared.start_deadline("set_run_limits");
        let update =
            |all: &VersionedRunLimits| all.with_limits(owner, &update(all.get_limits(owner)));
        Ok(self.update_all_limits(deadline, update)?.get_limits(owner))
    }

    /// Like `update_run_limits`, for those of all owners.
    fn update_all_limits(
        &self,
        deadline: Deadline,
        update: impl Fn(&VersionedRunLimits) -> VersionedRunLimits,
    ) -> Result<VersionedRunLimits, ClientError> {
        let find_change =
            |table: &Table| Some(update(&table.limits)).filter(|it| *it != table.limits);
        let mut table = self.fetch_table_for_change(deadline, |it| find_change(it).is_none())?;
        self.check_fence()?;
        while let Some(limits) = find_change(&table) {
            self.administer(Administration::SetRunLimits(limits), deadline)?;
            table = self.wait_for_table(deadline, 1)?;
        }
        Ok(table.limits.clone())
    }
}

/// The stages, for an owner with one writer, such as those of `launch`. Each `StepCounts` is a result of [`StepLimit::resolve`].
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

    /// Returns the lowest limits that no actor has passed. The steps stay frozen, unless it fails.
    pub fn freeze_at_highest_steps(self, is_by_type: bool) -> Result<StepCounts, StepError> {
        StepLimit::AllTypes(0).resolve(self.app)?;
        self.run_frozen(|counts| self.choose_pause_limits(counts, is_by_type))
    }

    /// Fails if an actor has passed `limits`. Otherwise none does until `apply_limits`.
    pub fn check_limits(self, limits: &StepCounts) -> Result<(), StepError> {
        if self.is_raised(self.client.get_run_limits(self.owner)?.step_limits.as_ref(), limits) {
            return Ok(());
        }
        self.run_frozen(|counts| self.check_step_counts(counts, limits))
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

    /// It also ends the pause.
    pub fn apply_limits(self, limits: Option<&StepCounts>) -> Result<(), StepError> {
        Ok(self.client.set_run_limits(self.owner, &self.build_limits(limits))?)
    }

    /// Returns the table's value for `limits`, without a pause.
    pub fn build_limits(self, limits: Option<&StepCounts>) -> RunLimits {
        RunLimits::from_step_limits(limits.map(|limits| self.add_reductions(limits)))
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
        let run_check = || {
            let held_senders = earlier_limits.held_senders.clone();
            self.client
                .set_run_limits(self.owner, &RunLimits { held_senders, ..RunLimits::FROZEN })?;
            check(self.count_steps()?)
        };
        run_check().or_else(|error| {
            self.client.set_run_limits(self.owner, &earlier_limits)?;
            Err(error)
        })
    }

    fn count_steps(self) -> Result<StepCounts, StepError> {
        Ok(self.select_step_types(&self.client.measure_backlog(self.app)?.step_counts))
    }

    fn choose_pause_limits(
        self,
        counts: StepCounts,
        is_by_type: bool,
    ) -> Result<StepCounts, StepError> {
        let highest = StepLimit::AllTypes(counts.values().copied().max().unwrap_or(0));
        if is_by_type { Ok(counts) } else { highest.resolve(self.app) }
    }

    fn check_step_counts(self, counts: StepCounts, limits: &StepCounts) -> Result<(), StepError> {
        let passed = counts.into_iter().find(|(group, count)| *count > limits[group]);
        passed.map_or(Ok(()), |(group, step_count)| {
            let name = format_type(self.app, group);
            Err(StepError::Passed { name, limit: limits[&group], step_count })
        })
    }

    /// Whether `old_limits`, a value of the table, keeps each actor within `limits`.
    fn is_raised(self, old_limits: Option<&StepCounts>, limits: &StepCounts) -> bool {
        let old_limits =
            old_limits.filter(|it| !it.is_empty()).map(|it| self.select_step_types(it));
        old_limits.is_some_and(|it| it.iter().all(|(group, old)| *old <= limits[group]))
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
