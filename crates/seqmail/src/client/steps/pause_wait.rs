//! Waits until a run has reached its step limit. Only a cut can show that, and a cut is costly, so
//! the nodes' counters decide when to take one.

use std::time::{Duration, Instant};

use seqmail_core::checkpoint::{LagCause, LaggingActor};
use seqmail_core::id::CLIENT_GROUP;
use seqmail_core::placement::StepCounts;

use super::{BlockedWork, StepControl, StepError};
use crate::client::driver::Deadline;
use crate::clock::{get_instant, measure_elapsed};
use crate::{ActorFault, Backlog, ClusterStatus, RunLimits, summarize_error};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The interval is this fraction of the wait so far.
const POLL_INTERVAL_DIVISOR: u32 = 20;
/// Below the limit, a cut follows this long a stall, and then one twice as long each time.
const MIN_STALL_TIME: Duration = Duration::from_secs(1);

#[doc(hidden)]
#[derive(Clone)]
pub enum WaitGoal {
    /// Every step actor is at these limits.
    Steps(StepCounts),
    /// Every message is handled or waits for the steps. It holds the timers.
    Messages,
    /// Both, in one cut.
    Pause(StepCounts),
    /// Like `Pause`, except for streamed input: the messages of clients to actors without steps.
    Snapshot(StepCounts),
}

#[doc(hidden)]
pub struct PauseWait<'a> {
    control: StepControl<'a>,
    goal: WaitGoal,
    start_time: Instant,
    /// The nodes' total of steps, and when it was first seen.
    step_progress: Option<(u64, Instant)>,
    /// The same for `Backlog::handled_count`.
    message_progress: Option<(u64, Instant)>,
    /// At the last cut.
    message_stall_time: Duration,
    min_stall_time: Duration,
    cut_duration: Duration,
    are_timers_held: bool,
    /// The last cut, unless steps have run since.
    backlog: Option<Backlog>,
    suspension: Option<StepError>,
}

impl<'a> PauseWait<'a> {
    pub(super) fn new(control: StepControl<'a>, goal: WaitGoal) -> Self {
        Self {
            control,
            goal,
            start_time: get_instant(),
            step_progress: None,
            message_progress: None,
            message_stall_time: Duration::ZERO,
            min_stall_time: MIN_STALL_TIME,
            cut_duration: Duration::ZERO,
            are_timers_held: false,
            backlog: None,
            suspension: None,
        }
    }

    /// Sleeps briefly. Once the goal is reached, it returns what waits for the steps.
    pub fn poll_goal(&mut self) -> Result<Option<BlockedWork>, StepError> {
        let interval =
            (measure_elapsed(self.start_time) / POLL_INTERVAL_DIVISOR).max(self.cut_duration);
        if self.step_progress.is_some() {
            self.control.client.sleep(interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))?;
        }
        let status = self.control.client.get_status()?;
        if self.is_cut_due(&status) { self.check_goal() } else { Ok(None) }
    }

    /// Like `poll_goal`, with a cut in any case.
    pub fn check_goal(&mut self) -> Result<Option<BlockedWork>, StepError> {
        let StepControl { client, app, .. } = self.control;
        let limits = self.get_limits().map(|limits| self.control.add_reductions(limits));
        loop {
            let start_time = get_instant();
            let mut backlog = client.measure_lag(app, limits.as_ref())?;
            if matches!(self.goal, WaitGoal::Snapshot(_)) {
                let has_steps = |group| app.iter_step_types().any(|it| it == group);
                (backlog.messages)
                    .retain(|it| it.sender.group != CLIENT_GROUP || has_steps(it.recipient.group));
            }
            self.cut_duration = measure_elapsed(start_time);
            self.message_progress.take_if(|(count, _)| *count != backlog.handled_count);
            let (_, time) =
                *self.message_progress.get_or_insert((backlog.handled_count, start_time));
            self.message_stall_time = start_time - time;
            let (has_timers, work) = (backlog.has_timers, BlockedWork::from(&backlog));
            let is_lagging = backlog.lagging_actor.is_some();
            self.backlog = Some(backlog);
            if is_lagging || !self.is_limit_reached() {
                // A message of the pause may have started an actor.
                return self.hold_timers(false).map(|()| None);
            } else if matches!(self.goal, WaitGoal::Steps(_)) {
                return Ok(Some(work));
            } else if has_timers && !self.are_timers_held {
                self.hold_timers(true)?;
                continue;
            }
            if self.is_blocked()? {
                return self.hold_timers(true).map(|()| Some(work));
            }
            return Ok(None);
        }
    }

    /// Returns for how long no step has run and no cut has shown a newly handled message.
    pub fn get_stall_time(&self) -> Duration {
        let times = [self.step_progress, self.message_progress].into_iter().flatten();
        measure_elapsed(times.map(|(_, time)| time).max().unwrap_or(self.start_time))
    }

    /// Whether the last cut has an actor at its limit.
    pub fn is_limit_reached(&self) -> bool {
        let Some(limits) = self.get_limits() else { return true };
        self.backlog.as_ref().is_some_and(|backlog| {
            let is_reached =
                |(group, step): (_, u64)| limits.get(&group).is_some_and(|it| step >= *it);
            let counts = self.control.select_step_types(&backlog.step_counts);
            let ready_steps = backlog.ready_steps.iter().map(|(actor, step)| (actor.group, *step));
            counts.into_iter().chain(ready_steps).any(is_reached)
        })
    }

    /// Whether, for `timeout`, only a further message from a client or a timer could have helped.
    pub fn has_lacked_input(&self, timeout: Duration) -> Result<bool, StepError> {
        let lacks_input =
            self.backlog.as_ref().is_some_and(|backlog| match backlog.lagging_actor {
                Some(actor) => actor.cause != LagCause::Ready,
                None => !self.is_limit_reached(),
            });
        Ok(lacks_input && self.get_stall_time() >= timeout && self.is_blocked()?)
    }

    /// Whether no step has run for `timeout`, and the goal waits for what may never end: a message
    /// or a timer that replaces a held step or, for a snapshot, a chain of messages.
    pub fn has_overdue_work(&self, timeout: Duration) -> bool {
        let has_work = |backlog: &Backlog| match backlog.lagging_actor {
            Some(actor) => matches!(actor.cause, LagCause::Limit(_) | LagCause::NoVoters(_)),
            None => matches!(self.goal, WaitGoal::Snapshot(_)) && self.is_limit_reached(),
        };
        self.backlog.as_ref().is_some_and(has_work)
            && self.step_progress.is_some_and(|(_, time)| measure_elapsed(time) >= timeout)
    }

    /// Whether each message of the last cut waits for room.
    pub fn is_blocked(&self) -> Result<bool, StepError> {
        let (Some(backlog), frozen) = (&self.backlog, &RunLimits::FROZEN) else { return Ok(false) };
        Ok(backlog.is_idle(frozen)
            || self.control.client.is_backlog_blocked(backlog, frozen, self.message_stall_time)?)
    }

    pub fn has_timers(&self) -> bool {
        self.backlog.as_ref().is_none_or(|backlog| backlog.has_timers)
    }

    /// Describes what the last cut lacked.
    pub fn describe_obstacle(&self) -> String {
        let format_address = |actor| self.control.app.format_address(actor);
        let Some(backlog) = &self.backlog else { return "the steps stand still".to_owned() };
        if let Some(LaggingActor { actor, step, cause }) = backlog.lagging_actor {
            let cause = match cause {
                LagCause::Ready => "it is slow, lacks room or is held by another limit".to_owned(),
                LagCause::Starting => "it has a timer and has never set voters".to_owned(),
                LagCause::NoVoters(voter) => format!(
                    "it has votes of {} for steps before the limit, and no voters. Start it, or \
                     call skip_to_step with its first step",
                    format_address(voter)
                ),
                LagCause::Limit(voter) => format!(
                    "it lacks the vote of {}, which is at its limit. Types with different step \
                     rates each need their own limit, as in Fast=1000,Slow=100",
                    format_address(voter)
                ),
                LagCause::Input(voter) | LagCause::Vote(voter) => {
                    format!("it lacks the vote of {}", format_address(voter))
                }
            };
            return format!("actor {} has not run step {step}: {cause}", format_address(actor));
        }
        match backlog.iter_actors_with_messages().next() {
            Some(actor) => format!("actor {} has unhandled messages", format_address(actor)),
            None => {
                let counts = self.control.select_step_types(&backlog.step_counts);
                format!("the actors have ended at {}", self.control.app.display_steps(&counts))
            }
        }
    }

    /// Fails after the client's timeout without progress, and as soon as an actor is suspended.
    pub(super) fn wait_with_timeout(mut self) -> Result<BlockedWork, StepError> {
        let timeout = self.control.client.shared.lock().timeout;
        loop {
            if let Some(work) = self.poll_goal()? {
                return Ok(work);
            } else if let Some(error) = self.suspension.take() {
                return Err(error);
            } else if self.get_stall_time() >= timeout || self.has_overdue_work(timeout) {
                let deadline = Deadline::new("the wait for a pause", timeout);
                return Err(deadline.build_error(self.describe_obstacle()).into());
            }
        }
    }

    fn is_cut_due(&mut self, status: &ClusterStatus) -> bool {
        let nodes = status.nodes.iter().flat_map(|node| &node.status);
        let mut faults = nodes.clone().flat_map(|node| &node.shards).flat_map(|it| &it.faults);
        self.suspension = faults.find_map(|fault| match fault {
            ActorFault::Suspended { actor, error } => Some(StepError::Suspended {
                actor: self.control.app.format_address(*actor),
                error: summarize_error(error).to_string(),
            }),
            _ => None,
        });
        let step_count = nodes.clone().map(|node| node.metrics.counters.step_count).sum();
        let has_changed = self.step_progress.take_if(|(count, _)| *count != step_count).is_some();
        let (_, time) = *self.step_progress.get_or_insert((step_count, get_instant()));
        let Some(limits) = self.get_limits() else { return true };
        let is_reached = |(group, limit): (_, &u64)| {
            let summaries = nodes.clone().filter_map(|node| node.metrics.groups.get(group));
            summaries.map(|summary| summary.highest_step).max().unwrap_or(0) >= *limit
        };
        if has_changed {
            (self.backlog, self.min_stall_time) = (None, MIN_STALL_TIME);
            (self.cut_duration, self.message_progress) = (Duration::ZERO, None);
            false
        } else if limits.iter().any(is_reached) {
            true
        } else {
            let is_due = measure_elapsed(time) >= self.min_stall_time;
            self.min_stall_time *= 1 + u32::from(is_due);
            is_due
        }
    }

    /// Fails if the limits are no longer those of the goal.
    fn hold_timers(&mut self, are_timers_held: bool) -> Result<(), StepError> {
        if self.are_timers_held == are_timers_held {
            return Ok(());
        }
        let expected = self.get_limits().map(|limits| self.control.add_reductions(limits));
        let is_current = |limits: &RunLimits| match &expected {
            Some(_) => limits.step_limits == expected,
            None => limits.step_limits.is_some(),
        };
        let update = |limits| match is_current(&limits) {
            true => RunLimits { are_timers_held, ..limits },
            false => limits,
        };
        let limits = self.control.client.update_run_limits(self.control.owner, update)?;
        self.are_timers_held = are_timers_held;
        if is_current(&limits) { Ok(()) } else { Err(StepError::Replaced) }
    }

    fn get_limits(&self) -> Option<&StepCounts> {
        match &self.goal {
            WaitGoal::Steps(limits) | WaitGoal::Pause(limits) | WaitGoal::Snapshot(limits) => {
                Some(limits)
            }
            WaitGoal::Messages => None,
        }
    }
}
