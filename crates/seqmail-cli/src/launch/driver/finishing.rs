//! Brings the run to its final cut, once the finish condition holds.

use std::time::Duration;

use anyhow::Result;
use seqmail::{App, Backlog, LimitOwner, Queue, RunLimits};

use super::Driver;
use super::backlog_poller::{BacklogPoller, RunControl};
use crate::launch::monitor::describe_faults;
use crate::launch::records::{Status, StopRequest};
use crate::launch::run::poll_until;

/// After this long, the log says what the finish waits for.
const WARNING_DELAY: Duration = Duration::from_secs(10);
const STOP_STEPS: &str = "`finish_when(stop_steps=True)` (in Rust, `stop_steps_at_finish()`), with a \
                          condition that waits for the last step that you need";

/// A cut at which the run may finish, and the limits that keep the run there.
pub(in crate::launch) struct FinalCut {
    limits: RunLimits,
    pub backlog: Backlog,
}

struct Finish<'a> {
    control: &'a dyn RunControl,
    poller: BacklogPoller<'a>,
    has_warned: bool,
}

/// Each has a description with the remedy.
pub(in crate::launch) enum FinishError {
    /// No actor can take a vote that may not stay.
    MissingVotes(String),
    Timeout(String),
}

type FinishResult = Result<FinalCut, FinishError>;

impl From<FinishError> for StopRequest {
    fn from((FinishError::MissingVotes(text) | FinishError::Timeout(text)): FinishError) -> Self {
        Self { status: Status::Failed, reason: format!("the finish condition holds, but {text}") }
    }
}

/// Leaves the timers held.
pub(in crate::launch) fn reach_final_cut(
    control: &dyn RunControl,
    should_stop_steps: bool,
) -> Result<FinishResult> {
    let mut finish = Finish { control, poller: BacklogPoller::new(control), has_warned: false };
    let result = if should_stop_steps { finish.stop_steps()? } else { finish.drain_steps()? };
    Ok(result.and_then(|cut| match describe_stray_contribution(&cut.backlog, control.get_app()) {
        Some(text) => Err(FinishError::MissingVotes(text)),
        None => Ok(cut),
    }))
}

impl Driver {
    /// Leaves the timers held.
    pub(super) fn wait_for_final_cut(&self, should_stop_steps: bool) -> Result<FinishResult> {
        let result = reach_final_cut(self, should_stop_steps)?;
        self.complete_step_schedule()?;
        // An actor can be suspended without a backlog. The monitor fails the launch meanwhile.
        poll_until(|| Ok(describe_faults(&self.client.get_status()?, &self.app).is_empty()))?;
        Ok(result)
    }
}

impl FinalCut {
    /// Whether the run may finish with `backlog`.
    pub fn is_final(&self) -> bool {
        if self.has_stopped_steps() {
            self.backlog.is_idle(&self.limits)
        } else {
            self.backlog.is_drained()
        }
    }

    /// Returns a line for the outcome, or nothing unless the steps were stopped.
    pub fn describe_stopped_steps(&self, app: &App) -> String {
        if !self.has_stopped_steps() {
            return String::new();
        }
        let counts = self.backlog.next_steps.iter().map(|(group, steps)| {
            let name =
                app.get_group(*group).map_or_else(|| group.to_string(), |it| it.name.clone());
            match (steps.start(), steps.end()) {
                (min, max) if min == max => format!(" {name} has run {max} steps."),
                (min, max) => format!(" {name} has run {min} to {max} steps."),
            }
        });
        let (counts, vote_count) = (counts.collect::<String>(), self.backlog.vote_count);
        format!("The steps were stopped, and {vote_count} votes stay queued.{counts}\n")
    }

    fn has_stopped_steps(&self) -> bool {
        self.limits.step_limits.is_some()
    }
}

impl Finish<'_> {
    /// Lets every step run. Timers start once a vote that may not stay makes no progress without
    /// them, and are held again once there is no such vote.
    fn drain_steps(&mut self) -> Result<FinishResult> {
        let mut limits = RunLimits { are_timers_held: true, ..RunLimits::NONE };
        loop {
            let backlog = self.poller.measure_backlog(&limits)?;
            if backlog.is_drained() && limits.are_timers_held {
                return Ok(Ok(FinalCut { limits, backlog }));
            } else if backlog.is_idle(&limits) && !backlog.has_timers && !backlog.is_drained() {
                let votes = describe_backlog(&backlog, &limits, self.control.get_app());
                return Ok(Err(FinishError::MissingVotes(format!("no actor can run:{votes}"))));
            } else if let Some(text) = self.check_timeout(&backlog, &limits) {
                return Ok(Err(FinishError::Timeout(text)));
            } else if let Some(error) = self.check_hook_limit(&backlog)? {
                return Ok(Err(error));
            }
            limits.are_timers_held = backlog.required_votes.is_empty()
                || (limits.are_timers_held && self.poller.get_stall_time().is_zero());
        }
    }

    /// Freezes the steps, and then lets each type's actors reach its highest step.
    fn stop_steps(&mut self) -> Result<FinishResult> {
        let mut limits = self.find_highest_steps()?;
        loop {
            let backlog = self.poller.measure_backlog(&limits)?;
            if backlog.is_idle(&limits) {
                return Ok(Ok(FinalCut { limits, backlog }));
            } else if let Some(text) = self.check_timeout(&backlog, &limits) {
                return Ok(Err(FinishError::Timeout(text)));
            } else if !self.poller.is_blocked(&backlog)? {
                continue;
            }
            if backlog.iter_actors_with_messages().next().is_none() {
                // The recipients of the remaining steps are at their own limit.
                limits = RunLimits::FROZEN;
            } else if let Some(error) = self.check_hook_limit(&backlog)? {
                return Ok(Err(error));
            } else {
                // Only further steps make room for the sends of these messages.
                self.poller.measure_backlog(&RunLimits::NONE)?;
                limits = self.find_highest_steps()?;
            }
        }
    }

    fn find_highest_steps(&mut self) -> Result<RunLimits> {
        let steps = self.poller.measure_backlog(&RunLimits::FROZEN)?.get_highest_steps();
        Ok(RunLimits { step_limits: Some(steps), ..RunLimits::FROZEN })
    }

    /// For a finish that needs further steps, which the input hook's last limit may forbid.
    fn check_hook_limit(&self, backlog: &Backlog) -> Result<Option<FinishError>> {
        let (app, limits) =
            (self.control.get_app(), self.control.get_client().get_run_limits(LimitOwner::Hook)?);
        let mut steps = backlog.ready_steps.iter();
        let Some((actor, step)) = steps.find(|(id, step)| !limits.allows_step(id.group, || *step))
        else {
            return Ok(None);
        };
        Ok(Some(FinishError::MissingVotes(format!(
            "the input hook's step limit keeps actor {} from running step {step}. End the hook with \
             run.release_steps(), or send no input beyond the limit and declare {STOP_STEPS}",
            app.format_address(*actor)
        ))))
    }

    /// Describes the failure, once `launch.finish_timeout` has passed.
    fn check_timeout(&mut self, backlog: &Backlog, limits: &RunLimits) -> Option<String> {
        let timeout = self.control.get_finish_timeout();
        let remainder = describe_backlog(backlog, limits, self.control.get_app());
        if remainder.is_empty() {
            return None;
        } else if self.poller.elapsed >= timeout {
            return Some(format!(
                "the run has not ended within launch.finish_timeout ({timeout:?}). Raise that if it \
                 only needs more time:{remainder}"
            ));
        } else if self.poller.elapsed >= WARNING_DELAY && !self.has_warned {
            self.has_warned = true;
            tracing::warn!(
                "waiting up to launch.finish_timeout ({timeout:?}) for the run to end:{remainder}"
            );
        }
        None
    }
}

/// Returns a line for each kind of work that keeps the run from finishing, with its remedy.
fn describe_backlog(backlog: &Backlog, limits: &RunLimits, app: &App) -> String {
    let describe_queues = |queues: &[Queue]| {
        let [sender, recipient] =
            [queues.first()?.sender, queues[0].recipient].map(|id| app.format_address(id));
        let count: u64 = queues.iter().map(|queue| queue.count).sum();
        Some((count, format!("such as one from {sender} to {recipient}")))
    };
    let (mut text, is_draining) = (String::new(), limits.step_limits.is_none());
    if let Some(reason) = describe_stray_contribution(backlog, app) {
        text += &format!("\n- The {reason}.");
    }
    if let Some((count, example)) = describe_queues(&backlog.required_votes).filter(|_| is_draining)
    {
        text += &format!(
            "\n- {count} votes are queued for steps that have not run, {example}. If they are \
             input, another voter of the recipient has sent too few. Otherwise call `set_voters` \
             with no voter in its last step and cancel its timers, or declare {STOP_STEPS}."
        );
    }
    if let Some(actor) = backlog.iter_actors_with_steps(limits).next() {
        text += &format!("\n- Actor {} can run another step.", app.format_address(actor));
        if is_draining {
            text += &format!(" If the steps have no end, declare {STOP_STEPS}.");
        }
    }
    if let Some((count, example)) = describe_queues(&backlog.messages) {
        text += &format!(
            "\n- {count} messages are unhandled, {example}. Each chain of messages must end."
        );
        if is_draining && !backlog.next_steps.is_empty() {
            text += &format!(" If steps continue it without end, declare {STOP_STEPS}.");
        }
    }
    if let Some(actor) = backlog.retrying_actors.first() {
        text += &format!(
            "\n- Actor {} has a `wake_when_room` timer. An endless producer must use a paced timer.",
            app.format_address(*actor)
        );
    }
    text
}

fn describe_stray_contribution(backlog: &Backlog, app: &App) -> Option<String> {
    backlog.stray_contributions.first().map(|queue| app.describe_stray_contribution(*queue))
}
