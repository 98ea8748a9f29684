//! Writes the snapshots of `--snapshot-every`, and ends the launch at `--stop-at-step`.
//!
//! Each has its own step limit in the table, so no step passes while a driver is replaced.

use std::cmp::Ordering;
use std::sync::Arc;
use std::thread;

use anyhow::{Result, ensure};
use seqmail::{LimitOwner, StepControl, StepCounts, StepError, WaitGoal};

use super::{Driver, poll_until};
use crate::launch::hook_gate::{HookHold, exempt_current_thread, extend_timeout};
use crate::launch::monitor::spawn_final_task;
use crate::launch::origin::read_origin;
use crate::launch::outage::retry_storage_errors;
use crate::launch::parameters::find_input_config;
use crate::launch::records::{Record, Status, StopRequest, StopStep};
use crate::launch::run::Run;
use crate::launch::snapshots::{add_snapshot, get_snapshot_path, list_snapshots, remove_snapshot};

impl Driver {
    /// Call while the steps are frozen after a restore. Returns a request if the launch must fail.
    pub(super) fn set_scheduled_limits(&self) -> Result<Option<StopRequest>> {
        // An earlier driver may have died before its request to stop.
        let directory = &self.launch.directory;
        directory.writer.remove_entry(&directory.get_path().join(StopStep::FILE_NAME))?;
        let stop_limits = self.steps.parse_stop_step(&self.app)?;
        let control = self.control_steps(LimitOwner::Stop);
        match stop_limits.as_ref().map_or(Ok(()), |limits| control.check_limits(limits)) {
            Err(error @ StepError::Passed { .. }) => {
                let reason = format!("invalid --stop-at-step: {error}");
                return Ok(Some(StopRequest { status: Status::Failed, reason }));
            }
            result => result.and_then(|()| control.apply_limits(stop_limits.as_ref()))?,
        }
        let control = self.control_steps(LimitOwner::Snapshot);
        let Some(interval) = self.steps.parse_snapshot_interval(&self.app)? else {
            return Ok(control.apply_limits(None).map(|()| None)?);
        };
        // An earlier driver's limit may be that of another interval.
        let counts = control.freeze_at_highest_steps(true)?;
        // A fork's first step has its snapshot in the origin, without the messages of `on_fork`.
        let origin = read_origin(&self.launch.directory.run_directory)?;
        let first_step = origin.and_then(|origin| origin.fork_step).unwrap_or(0);
        let factors = interval.iter().map(|(group, length)| counts[group].div_ceil(*length));
        let factor = factors.fold(first_step / get_highest_step(&interval) + 1, u64::max);
        let limits = interval.iter().map(|(group, length)| (*group, length.saturating_mul(factor)));
        control.apply_limits(Some(&limits.collect()))?;
        Ok(None)
    }

    /// Call before the input hook.
    pub(super) fn start_step_schedule(self: &Arc<Self>, run: &Run) -> Result<()> {
        let has_earlier_input = run.has_earlier_input();
        if let Some(interval) = self.steps.parse_snapshot_interval(&self.app)? {
            let run = run.clone();
            let write_snapshots = move |driver: &Self| driver.write_snapshots(&interval, &run);
            spawn_final_task("seqmail-snapshots", self.clone(), write_snapshots)?;
        }
        if let Some(limits) = self.steps.parse_stop_step(&self.app)? {
            // Otherwise it would race with the hook's first messages.
            if get_highest_step(&limits) == 0 {
                self.repeated_pause.get_or_init(|| has_earlier_input.then(|| limits.clone()));
                return self.stop_at_step(&limits, None);
            }
            let run = run.clone();
            spawn_final_task("seqmail-stop", self.clone(), move |driver| {
                // A fork can start at `limits`. Its configuration is recorded once the hook has
                // repeated the earlier input, which verifies the parameters.
                let run_directory = &driver.launch.directory.run_directory;
                poll_until(|| {
                    Ok(!has_earlier_input || find_input_config(run_directory)?.is_some())
                })?;
                let obstacle = driver.wait_for_start_and_steps(
                    &run,
                    LimitOwner::Stop,
                    &limits,
                    &[LimitOwner::Hook],
                )?;
                exempt_current_thread();
                run.check_late_starts()?;
                driver.stop_at_step(&limits, obstacle)
            })?;
        }
        Ok(())
    }

    /// Call at the finish, which must not overtake a snapshot or a stop at the last step.
    pub(super) fn complete_step_schedule(&self) -> Result<()> {
        for owner in [LimitOwner::Snapshot, LimitOwner::Stop] {
            if let Some(limits) = self.control_steps(owner).get_step_limits()?
                && self
                    .control_steps(owner)
                    .start_wait(WaitGoal::Steps(limits.clone()))
                    .check_goal()?
                    .is_some()
            {
                match owner {
                    LimitOwner::Stop => self.stop_at_step(&limits, None)?,
                    _ if self.skip_snapshot(&limits)? => {}
                    _ => self.write_snapshot(get_highest_step(&limits))?,
                }
            }
        }
        Ok(())
    }

    fn write_snapshots(&self, interval: &StepCounts, run: &Run) -> Result<()> {
        let control = self.control_steps(LimitOwner::Snapshot);
        let mut limits = control.get_step_limits()?.ok_or(StepError::Replaced)?;
        loop {
            let step = get_highest_step(&limits);
            match self.wait_for_start_and_steps(
                run,
                LimitOwner::Snapshot,
                &limits,
                &[LimitOwner::Hook, LimitOwner::Stop, LimitOwner::Client],
            )? {
                None if self.skip_snapshot(&limits)? => {}
                None => self.write_snapshot(step)?,
                Some(obstacle) => {
                    tracing::warn!("no snapshot of step {step} is written: {obstacle}")
                }
            }
            limits.iter_mut().for_each(|(group, it)| *it = it.saturating_add(interval[group]));
            control.apply_limits(Some(&limits))?;
        }
    }

    /// It is also the periodic checkpoint, so that `--abandon` never goes back beyond a snapshot.
    fn write_snapshot(&self, step: u64) -> Result<()> {
        let (_guard, directory) = (self.lock_ending(), &self.launch.directory);
        retry_storage_errors(|| {
            ensure!(!directory.has_ended()?, "the launch has ended");
            if !get_snapshot_path(&directory.run_directory, step).try_exists()? {
                let hold = HookHold::start();
                add_snapshot(directory, &self.replace_checkpoint(None)?, step, &hold)?;
            }
            let kept_count = self.steps.kept_snapshot_count.map_or(usize::MAX, Into::into);
            let steps = list_snapshots(&directory.run_directory)?.into_iter().rev();
            steps.skip(kept_count).try_for_each(|step| remove_snapshot(directory, step))
        })
    }

    /// Returns whether the run, which is at `limits`, has accepted messages that must follow their snapshot.
    fn skip_snapshot(&self, limits: &StepCounts) -> Result<bool> {
        let has_input =
            self.repeated_pause.wait().as_ref() == Some(limits) || self.has_held_part_at(limits)?;
        let step = get_highest_step(limits);
        if has_input
            && !get_snapshot_path(&self.launch.directory.run_directory, step).try_exists()?
        {
            tracing::warn!(
                "no snapshot of step {step} is written: the run has resumed after a hook's messages at that step"
            );
        }
        Ok(has_input)
    }

    /// Another thread then writes a checkpoint and ends the process.
    fn stop_at_step(&self, limits: &StepCounts, obstacle: Option<String>) -> Result<()> {
        let (directory, steps) = (&self.launch.directory, self.app.display_steps(limits));
        let request = match obstacle {
            None => {
                let has_hook_input = self.skip_snapshot(limits)?;
                directory.publish(&StopStep { step: get_highest_step(limits), has_hook_input })?;
                StopRequest { status: Status::Paused, reason: format!("the run is at {steps}.") }
            }
            Some(obstacle) => {
                let reason = format!("not every actor can reach {steps}: {obstacle}");
                StopRequest { status: Status::Failed, reason }
            }
        };
        directory.publish(&request)?;
        loop {
            thread::park();
        }
    }

    /// Like `wait_for_steps`, and includes the actors that the input hook is still starting.
    fn wait_for_start_and_steps(
        &self,
        run: &Run,
        owner: LimitOwner,
        limits: &StepCounts,
        other_owners: &[LimitOwner],
    ) -> Result<Option<String>> {
        if !run.has_started_model() {
            // The timeout counts only while the steps wait.
            if let Some(obstacle) = self.wait_for_steps(owner, limits, other_owners)? {
                return Ok(Some(obstacle));
            }
            let goal = WaitGoal::Steps(limits.clone());
            run.wait_for_model_start(self.control_steps(owner).start_wait(goal))?;
        }
        self.wait_for_steps(owner, limits, other_owners)
    }

    /// Describes the obstacle if some actors are at `limits`, and the others may need later steps to
    /// get there: they have long lacked input, or have a lower limit from one of `other_owners`.
    /// A message can start an actor or carry a vote, so the wait includes them.
    fn wait_for_steps(
        &self,
        owner: LimitOwner,
        limits: &StepCounts,
        other_owners: &[LimitOwner],
    ) -> Result<Option<String>> {
        let timeout = self.launch.config.get_launch_settings().client_timeout.0;
        let mut wait = self.control_steps(owner).start_wait(WaitGoal::Snapshot(limits.clone()));
        while wait.poll_goal()?.is_none() {
            let stall_timeout = extend_timeout(timeout);
            if wait.is_limit_reached()
                && (wait.has_overdue_work(stall_timeout)
                    || wait.get_stall_time() >= stall_timeout
                        && (wait.has_lacked_input(stall_timeout)?
                            || self.has_crossing_limits(limits, other_owners)?))
            {
                let obstacle = wait.describe_obstacle();
                return Ok(Some(format!("for launch.client_timeout ({timeout:?}), {obstacle}")));
            }
        }
        Ok(None)
    }

    /// Whether one of `owners` has a lower limit for one type and a higher one for another, so that
    /// each may wait for the other.
    fn has_crossing_limits(&self, limits: &StepCounts, owners: &[LimitOwner]) -> Result<bool> {
        for owner in owners {
            let others = self.control_steps(*owner).get_step_limits()?.unwrap_or_default();
            let orders: Vec<_> = others.iter().map(|(group, it)| it.cmp(&limits[group])).collect();
            if orders.contains(&Ordering::Less) && orders.contains(&Ordering::Greater) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn control_steps(&self, owner: LimitOwner) -> StepControl<'_> {
        self.client.control_steps(&self.app).with_owner(owner)
    }
}

fn get_highest_step(counts: &StepCounts) -> u64 {
    counts.values().copied().max().unwrap_or(0)
}
