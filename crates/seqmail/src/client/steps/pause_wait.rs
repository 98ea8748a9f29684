//! Waits until a run has reached its step limit. Only a cut can show that, and a cut is costly, so
//! the nodes' counters decide when to take one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use seqmail_core::checkpoint::{LagCause, LaggingActor};
use seqmail_core::id::CLIENT_GROUP;
use seqmail_core::placement::StepCounts;

use super::{BlockedWork, StepControl, StepError};
use crate::client::driver::Deadline;
use crate::clock::{get_instant, measure_elapsed};
use crate::{ActorFault, ActorId, Backlog, ClusterStatus, HeldSenders, RunLimits, summarize_error};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The interval is this fraction of the wait so far.
const POLL_INTERVAL_DIVISOR: u32 = 20;
/// Below the limit, a cut follows this long a stall, and then one twice as long each time.
const MIN_STALL_TIME: Duration = Duration::from_secs(1);
/// One long turn or outage counts as this much of a chain of messages.
const MAX_CHAIN_INTERVAL: Duration = Duration::from_secs(5);
/// A simulation's wait outlasts its timeout for a timer or a step rate. These end it if the timers do
/// not lead to a step: the longest time to the next one, and the most extensions without progress.
const MAX_SIMULATED_IDLE_TIME: Duration = Duration::from_secs(24 * 3600);
const MAX_EXTENSION_COUNT: u32 = 100;

#[doc(hidden)]
#[derive(Clone)]
pub enum WaitGoal {
    /// Every step actor is at these limits.
    Steps(StepCounts),
    /// Every message is handled or waits for the steps. It holds the timers.
    Messages,
    /// Like `Messages`, at the start of a pause. It also holds the senders that wait for room.
    Hold,
    /// `Steps` and `Hold`, in one cut.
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
    /// The last cut, unless steps have run since.
    backlog: Option<Backlog>,
    /// No step, and the senders that any owner held before that cut.
    cut_limits: RunLimits,
    chain: MessageChain,
    suspension: Option<StepError>,
}

/// Tells messages that cause further ones from long queues that drain. A *round* starts when the
/// queued count has more than doubled.
#[derive(Default)]
struct MessageChain {
    /// Of the current round.
    max_queued_count: u64,
    /// Since the cut with `max_queued_count`.
    min_queued_count: u64,
    /// For how long messages have been handled without a new minimum.
    duration: Duration,
    /// The part of `duration` before the current round, so that endless rounds time out too.
    earlier_duration: Duration,
}

impl MessageChain {
    /// For a cut with newly handled messages and `count` queued ones, `interval` after the last such cut.
    fn add_cut(&mut self, count: u64, interval: Duration) {
        self.duration += interval.min(MAX_CHAIN_INTERVAL);
        let is_new_round = self.max_queued_count > 0 && count > 2 * self.min_queued_count;
        if is_new_round {
            self.earlier_duration = self.duration;
        }
        if is_new_round || count > self.max_queued_count {
            (self.max_queued_count, self.min_queued_count) = (count, count);
        } else if count < self.min_queued_count {
            (self.min_queued_count, self.duration) = (count, self.earlier_duration);
        }
    }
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
            backlog: None,
            cut_limits: RunLimits::FROZEN,
            chain: MessageChain::default(),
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
        loop {
            let own_limits = self.take_cut()?;
            let backlog = self.backlog.as_ref().expect("the cut is stored");
            let (has_timers, work) = (backlog.has_timers, BlockedWork::from(backlog));
            let is_lagging = self.is_lagging();
            if matches!(self.goal, WaitGoal::Steps(_)) {
                return Ok((!is_lagging).then_some(work));
            } else if is_lagging {
                // A message of the pause may have started an actor.
                if own_limits.are_timers_held {
                    self.set_hold(false, None)?;
                }
                return Ok(None);
            } else if has_timers && !own_limits.are_timers_held {
                self.set_hold(true, None)?;
                continue;
            } else if !self.is_blocked()? {
                return Ok(None);
            } else if matches!(self.goal, WaitGoal::Messages) {
                return Ok(Some(work));
            }
            let senders = work.build_held_senders();
            let held = self.cut_limits.held_senders.clone().unwrap_or_default();
            // Otherwise one of them may have continued since the cut.
            let is_exact = held.includes(&senders);
            self.set_hold(true, Some(senders))?;
            if is_exact {
                return Ok(Some(work));
            }
        }
    }

    /// Returns the last cut, unless steps have run since.
    pub fn get_backlog(&self) -> Option<&Backlog> {
        self.backlog.as_ref()
    }

    /// Returns for how long no step has run and no cut has shown a newly handled message.
    pub fn get_stall_time(&self) -> Duration {
        let times = [self.step_progress, self.message_progress].into_iter().flatten();
        measure_elapsed(times.map(|(_, time)| time).max().unwrap_or(self.start_time))
    }

    /// Whether the goal needs further steps, unless the last cut shows otherwise.
    pub fn is_lagging(&self) -> bool {
        self.backlog.as_ref().is_none_or(|it| it.lagging_actor.is_some())
            || !self.is_limit_reached()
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

    /// Whether, for `timeout`, the goal has waited for what may never end: a message or a timer that
    /// replaces a held step, a chain of messages or, for a snapshot, any message.
    pub fn has_overdue_work(&self, timeout: Duration) -> bool {
        let has_work = |backlog: &Backlog| match backlog.lagging_actor {
            Some(actor) => matches!(actor.cause, LagCause::Limit(_) | LagCause::NoVoters(_)),
            None => matches!(self.goal, WaitGoal::Snapshot(_)) && self.is_limit_reached(),
        };
        self.has_endless_messages(timeout)
            || self.backlog.as_ref().is_some_and(has_work)
                && self.step_progress.is_some_and(|(_, time)| measure_elapsed(time) >= timeout)
    }

    /// Whether the steps are at their limit, and the messages have not become fewer for `timeout`.
    pub fn has_endless_messages(&self, timeout: Duration) -> bool {
        self.chain.duration >= timeout
    }

    /// Whether each message of the last cut waits for room that only steps can make.
    pub fn is_blocked(&self) -> Result<bool, StepError> {
        let Some(backlog) = &self.backlog else { return Ok(false) };
        let client = self.control.client;
        Ok(client.is_backlog_blocked(backlog, &self.cut_limits, self.message_stall_time)?
            && self.find_full_client()?.is_none())
    }

    /// Returns a client for whose acknowledgements a message of the last cut may wait.
    pub fn find_full_client(&self) -> Result<Option<ActorId>, StepError> {
        let Some(backlog) = &self.backlog else { return Ok(None) };
        Ok(self.control.client.find_full_client(backlog, &self.cut_limits)?)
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
        let is_held = |actor| {
            !self.cut_limits.allows_messages(actor) || !self.cut_limits.allows_retries(actor)
        };
        match backlog.iter_actors_with_messages().min_by_key(|actor| is_held(*actor)) {
            Some(actor) => format!("actor {} has unhandled messages", format_address(actor)),
            None => {
                let counts = self.control.select_step_types(&backlog.step_counts);
                format!("the actors have ended at {}", self.control.app.display_steps(&counts))
            }
        }
    }

    /// Fails after the client's timeout without progress, and as soon as an actor is suspended.
    pub(super) fn wait_with_timeout(&mut self) -> Result<BlockedWork, StepError> {
        let timeout = self.control.client.shared.lock().timeout;
        let (mut max_stall_time, mut extension_count) = (timeout, 0);
        loop {
            if let Some(work) = self.poll_goal()? {
                return Ok(work);
            } else if let Some(error) = self.suspension.take() {
                return Err(error);
            }
            let stall_time = self.get_stall_time();
            if stall_time < timeout {
                (max_stall_time, extension_count) = (timeout, 0);
            } else if stall_time >= max_stall_time
                && extension_count < MAX_EXTENSION_COUNT
                && self.is_lagging()
                && let Some(idle_time) = self.control.client.shared.find_simulated_wakeup()?
                && idle_time <= MAX_SIMULATED_IDLE_TIME
            {
                max_stall_time = stall_time + idle_time + timeout;
                extension_count += 1;
            }
            if stall_time >= max_stall_time || self.has_overdue_work(timeout) {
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
            self.chain = MessageChain::default();
            false
        } else if limits.iter().any(is_reached) {
            true
        } else {
            let is_due = measure_elapsed(time) >= self.min_stall_time;
            self.min_stall_time *= 1 + u32::from(is_due);
            is_due
        }
    }

    /// Returns the owner's limits as of the start of the cut.
    fn take_cut(&mut self) -> Result<RunLimits, StepError> {
        let StepControl { client, app, owner } = self.control;
        let limits = self.get_limits().map(|limits| self.control.add_reductions(limits));
        // A cut waits until each primary has the client's table.
        let table = client.wait_for_table(client.shared.start_deadline("measure_backlog"), 1)?;
        let start_time = get_instant();
        let mut backlog = client.measure_lag(app, limits.as_ref())?;
        if matches!(self.goal, WaitGoal::Snapshot(_)) {
            let has_steps = |group| app.iter_step_types().any(|it| it == group);
            (backlog.messages)
                .retain(|it| it.sender.group != CLIENT_GROUP || has_steps(it.recipient.group));
        }
        self.cut_duration = measure_elapsed(start_time);
        self.cut_limits.held_senders = table.limits.combine_limits().held_senders;
        let earlier = self.message_progress.take_if(|(count, _)| *count != backlog.handled_count);
        let (_, time) = *self.message_progress.get_or_insert((backlog.handled_count, start_time));
        self.message_stall_time = start_time - time;
        if let Some((_, earlier_time)) = earlier {
            let count = backlog.messages.iter().map(|queue| queue.count).sum();
            self.chain.add_cut(count, start_time - earlier_time);
        }
        self.backlog = Some(backlog);
        if self.is_lagging() || matches!(self.goal, WaitGoal::Steps(_)) {
            self.chain = MessageChain::default();
        }
        Ok(table.limits.get_limits(owner))
    }

    /// Fails if the limits are no longer those of the goal.
    fn set_hold(
        &self,
        are_timers_held: bool,
        held_senders: Option<Arc<HeldSenders>>,
    ) -> Result<(), StepError> {
        let expected = self.get_limits().map(|limits| self.control.add_reductions(limits));
        let is_current = |limits: &RunLimits| match &expected {
            Some(_) => limits.step_limits == expected,
            None => limits.step_limits.is_some(),
        };
        let update = |limits| match is_current(&limits) {
            true => RunLimits { are_timers_held, held_senders: held_senders.clone(), ..limits },
            false => limits,
        };
        let limits = self.control.client.update_run_limits(self.control.owner, update)?;
        if is_current(&limits) { Ok(()) } else { Err(StepError::Replaced) }
    }

    fn get_limits(&self) -> Option<&StepCounts> {
        match &self.goal {
            WaitGoal::Steps(limits) | WaitGoal::Pause(limits) | WaitGoal::Snapshot(limits) => {
                Some(limits)
            }
            WaitGoal::Messages | WaitGoal::Hold => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the longest duration of the chain, with one cut each second.
    fn measure_chain(counts: impl Iterator<Item = u64>) -> u64 {
        let mut chain = MessageChain::default();
        let add_cut = |count| {
            chain.add_cut(count, Duration::from_secs(1));
            chain.duration.as_secs()
        };
        counts.map(add_cut).max().unwrap()
    }

    #[test]
    fn each_round_of_jobs_counts_only_while_it_does_not_drain() {
        let round = (1..=40).rev();
        assert!(measure_chain(round.clone().cycle().take(3 * 40)) <= 3);
        assert!(measure_chain(round.cycle().take(100 * 40)) >= 99);
        assert!(measure_chain([100, 110].into_iter().cycle().take(100)) >= 97);
        assert!(measure_chain([1].into_iter().cycle().take(100)) >= 99);
    }
}
