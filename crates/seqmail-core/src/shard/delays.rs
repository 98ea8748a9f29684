//! How late each actor's timers, messages and steps are, for monitoring.

use std::time::Duration;

use super::inputs::InputArrival;
use super::inspection::iter_missing_pairs;
use super::scheduler::TurnState;
use super::steps::StepState;
use super::{ActorRuntime, DownstreamProgress, SendCredit, ShardHost};
use crate::id::CLIENT_GROUP;
use crate::image::{ActorImage, ShardLog};
use crate::metrics::DelayCause;
use crate::time::{Instant, Now};
use crate::turn::Application;

/// A step actor is overdue after this multiple of its period, or else of its recent time between
/// steps, so that a model with slow steps seems neither stalled nor behind.
const OVERDUE_STEP_FACTOR: u32 = 3;

#[derive(Clone, Copy)]
pub(crate) struct DelayContext<'a> {
    pub now: Now,
    pub credit: SendCredit<'a>,
    pub application: &'a Application,
    pub downstream: &'a DownstreamProgress,
    pub stall_timeout: Duration,
    /// Set for a backlog of votes that is late if a clock has sent them.
    pub has_vote_backlog: &'a std::cell::Cell<bool>,
}

impl ShardHost {
    /// Calls `visit` with the cause, the duration and the time without progress of each delay.
    pub fn visit_delays(
        &self,
        context: DelayContext<'_>,
        log: &ShardLog,
        visit: &mut impl FnMut(DelayCause, Duration, Duration),
    ) {
        for (runtime, actor) in self.runtimes.iter().zip(log.image.iter_actors()) {
            // A suspension is a fault, and a client reads when it chooses to.
            if runtime.schedule.state != TurnState::Suspended && actor.id.group != CLIENT_GROUP {
                self.visit_actor_delays(context, runtime, actor, visit);
            }
        }
        for (slot, since) in &self.flow.idle_clients {
            let (client, idle_time) =
                (self.runtimes[*slot].schedule.id, context.now.monotonic - *since);
            visit(DelayCause::Client { client }, idle_time, idle_time);
        }
        if let Some((actor, since)) = self.find_full_voterless_actor() {
            let idle_time = context.now.monotonic - since;
            visit(DelayCause::Voterless { actor }, idle_time, idle_time);
        }
    }

    fn visit_actor_delays(
        &self,
        context: DelayContext<'_>,
        runtime: &ActorRuntime,
        actor: &ActorImage,
        visit: &mut impl FnMut(DelayCause, Duration, Duration),
    ) {
        let DelayContext { now, application, downstream, .. } = context;
        let turn_age = Duration::from_micros(now.wall.saturating_sub(runtime.schedule.started_at))
            .min(now.monotonic - self.started_at);
        let is_running = runtime.schedule.state == TurnState::Running;
        // A running turn's timer and messages are as late as they were at its start.
        let running_time = if is_running { turn_age } else { Duration::ZERO };
        // A source that outruns a step rate is meant to wait, and its timer is no schedule.
        let is_rate_limited =
            runtime.schedule.is_waiting_for_room && downstream.is_rate_limited(actor.id.group);
        if let Some(due) = actor.timers.find_next_due(0)
            && due < now.wall
            && !is_rate_limited
        {
            let lateness = Duration::from_micros(now.wall - due).saturating_sub(running_time);
            visit(DelayCause::Timer { actor: actor.id }, lateness, Duration::ZERO);
        }
        let step = runtime.step.as_deref();
        let overdue_time = step.map_or(Duration::ZERO, |step| get_overdue_time(step, actor));
        let is_ahead = is_rate_limited || is_ahead_of_steps(context, runtime, actor);
        if (step.is_some() || !is_ahead)
            && let Some(arrival_time) = self.find_oldest_arrival(now.monotonic, runtime, actor)
            && let age = (now.monotonic - arrival_time).saturating_sub(running_time)
            && age > overdue_time
        {
            visit(DelayCause::Mailbox { actor: actor.id }, age, Duration::ZERO);
        }
        if let Some(age) = self.find_clock_vote_age(context, runtime, actor) {
            visit(
                DelayCause::Mailbox { actor: actor.id },
                age.saturating_sub(running_time),
                Duration::ZERO,
            );
        }
        if let Some(step) = step.filter(|_| !actor.voters.is_empty())
            && let period @ 1.. = actor.get_step_period()
        {
            let next_start = if is_running { runtime.schedule.started_at } else { now.wall };
            let wait_time = self.get_wait_time(now.monotonic, step);
            // A step may start at the end of its period, and the next at the end of the following one.
            let overrun = running_time.saturating_sub(Duration::from_micros(period) * 2);
            let lost_time = step.rate_lag.get_lost_time(next_start, period, wait_time) + overrun;
            let turn_duration = step.rate_lag.turn_duration.max(running_time);
            visit(DelayCause::Rate { actor: actor.id, turn_duration }, lost_time, Duration::ZERO);
        }
        if is_running {
            let idle_time = if turn_age > overdue_time { turn_age } else { Duration::ZERO };
            visit(DelayCause::Turn { actor: actor.id }, turn_age, idle_time);
        } else if runtime.schedule.is_waiting_for_room {
            // A recipient that has no voters takes no vote, and reports no delay of its own.
            let is_stopped =
                step.is_some() && !is_rate_limited && turn_age >= context.stall_timeout;
            if !is_ahead || is_stopped {
                visit(DelayCause::Room { actor: actor.id }, turn_age, Duration::ZERO);
            }
        } else if let Some(step) = step
            && let wait_time = self.get_wait_time(now.monotonic, step)
            && let wait_time = downstream.limit_wait_time(actor, wait_time, application)
            && wait_time > overdue_time
            && let Some(index) = iter_missing_pairs(actor)
                .min_by_key(|index| actor.inbound.get_last_recorded(*index))
        {
            let (voter, sequence) = (actor.inbound.get_peer(index), actor.get_awaited_vote(index));
            let cause = DelayCause::Vote { voter, sequence, waiter: actor.id };
            visit(cause, wait_time, wait_time);
        }
    }

    /// Returns the age of the oldest vote of a clock that is several steps ahead of the actor.
    fn find_clock_vote_age(
        &self,
        context: DelayContext<'_>,
        runtime: &ActorRuntime,
        actor: &ActorImage,
    ) -> Option<Duration> {
        let step = runtime.step.as_deref().filter(|step| is_paced_by_votes(step, actor))?;
        let (inputs, overdue_time) = (&runtime.inputs, get_overdue_time(step, actor));
        let get_age = |arrival: InputArrival| context.now.monotonic - arrival.received_at;
        let oldest = inputs.find_oldest_arrival(inputs.get_counts().handled_count, &self.inbox);
        oldest.filter(|arrival| get_age(*arrival) > overdue_time)?;
        let mut backlog = (inputs.iter_arrivals(inputs.get_counts().handled_count, &self.inbox))
            .take_while(|arrival| get_age(*arrival) > overdue_time)
            .filter(|arrival| {
                actor.inbound.get_pending_count(arrival.pair_index as usize)
                    > step.get_pair_allowance()
            })
            .peekable();
        backlog.peek()?;
        context.has_vote_backlog.set(true);
        // A step that keeps up with one clock cannot take the early votes of another.
        let is_current_clock = |index: &u32| {
            let group = actor.inbound.get_peer(*index as usize).group;
            group != actor.id.group
                && context.downstream.is_clock(group)
                && actor.inbound.get_pending_count(*index as usize) <= step.get_pair_allowance()
        };
        if actor.voters.iter().any(is_current_clock) {
            return None;
        }
        let oldest = backlog.find(|arrival| {
            context.downstream.is_clock(actor.inbound.get_peer(arrival.pair_index as usize).group)
        })?;
        let newest = inputs
            .iter_arrivals(0, &self.inbox)
            .rfind(|arrival| arrival.pair_index == oldest.pair_index)?;
        // The votes of a single turn were sent ahead.
        Some(get_age(oldest)).filter(|age| *age > get_age(newest) + overdue_time)
    }

    /// Any voter's vote is late if the steps have no declared rate, and fall ever further behind it.
    fn find_oldest_arrival(
        &self,
        now: Instant,
        runtime: &ActorRuntime,
        actor: &ActorImage,
    ) -> Option<Instant> {
        let has_late_votes =
            |step: &StepState| is_paced_by_votes(step, actor) && step.backlog_trend.is_growing(now);
        let first_index = runtime.inputs.get_counts().handled_count;
        let arrival = match runtime.step.as_deref().filter(|step| !has_late_votes(step)) {
            Some(step) if !step.has_ordinary_message() => None,
            Some(step) => (runtime.inputs.iter_arrivals(first_index, &self.inbox))
                .find(|arrival| !step.is_vote(arrival.pair_index, actor)),
            None => runtime.inputs.find_oldest_arrival(first_index, &self.inbox),
        };
        Some(arrival?.received_at)
    }
}

fn is_paced_by_votes(step: &StepState, actor: &ActorImage) -> bool {
    !actor.voters.is_empty() && actor.get_step_period() == 0 && !step.is_waiting_for_room
}

pub(super) fn get_overdue_time(step: &StepState, actor: &ActorImage) -> Duration {
    match actor.get_step_period() {
        0 => step.interval * OVERDUE_STEP_FACTOR,
        period => Duration::from_micros(period) * OVERDUE_STEP_FACTOR,
    }
}

/// Whether the actor's step or messages are held back only because their sends would be input for
/// later steps. If those steps are slow, their own actors report it.
fn is_ahead_of_steps(
    context: DelayContext<'_>,
    runtime: &ActorRuntime,
    actor: &ActorImage,
) -> bool {
    let blocker = match &runtime.step {
        _ if runtime.schedule.has_blocked_messages => {
            context.credit.find_relay_blocker(actor, runtime)
        }
        Some(step) if step.is_waiting_for_room => context.credit.find_step_blocker(actor, runtime),
        _ => return runtime.is_relay(),
    };
    let is_voter = runtime.step.is_some() || runtime.is_relay();
    blocker.map_or(is_voter, |blocker| context.application.takes_step_input(blocker.group))
}
