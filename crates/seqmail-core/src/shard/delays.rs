//! How late each actor's timers, messages and steps are, for monitoring.

use std::collections::BTreeSet;
use std::time::Duration;

use super::inputs::InputArrival;
use super::scheduler::TurnState;
use super::steps::StepState;
use super::{ActorRuntime, SendCredit, ShardHost};
use crate::id::{CLIENT_GROUP, GroupId, Slot};
use crate::image::{ActorImage, ShardLog};
use crate::metrics::{DelayCause, DelayCondition};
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
    /// The groups for which `may_have_consumer` holds.
    pub consumed_groups: &'a BTreeSet<GroupId>,
    pub stall_timeout: Duration,
}

impl ShardHost {
    /// Calls `visit` with the cause, the duration, the time without progress and the condition of each delay.
    pub fn visit_delays(
        &self,
        context: DelayContext<'_>,
        log: &ShardLog,
        visit: &mut impl FnMut(DelayCause, Duration, Duration, Option<DelayCondition>),
    ) {
        for ((slot, runtime), actor) in Slot::enumerate(&self.runtimes).zip(log.image.iter_actors())
        {
            // A suspension is a fault, and a client reads when it chooses to.
            if runtime.schedule.state != TurnState::Suspended && actor.id.group != CLIENT_GROUP {
                self.visit_actor_delays(context, slot, actor, visit);
            }
        }
        for (slot, since) in &self.flow.idle_clients {
            let (client, idle_time) =
                (self.runtimes[*slot].schedule.id, context.now.monotonic - *since);
            visit(DelayCause::Client { client }, idle_time, idle_time, None);
        }
        let bounded_actors = self.flow.bounded_actors.iter();
        for (slot, since) in
            bounded_actors.filter(|(slot, _)| self.flow.is_restricting_actor(**slot))
        {
            let (actor, idle_time) =
                (self.runtimes[*slot].schedule.id, context.now.monotonic - *since);
            visit(DelayCause::Cycle { actor }, idle_time, idle_time, None);
        }
        if let Some((actor, since)) = self.find_full_voterless_actor() {
            let idle_time = context.now.monotonic - since;
            visit(DelayCause::Voterless { actor }, idle_time, idle_time, None);
        }
    }

    fn visit_actor_delays(
        &self,
        context: DelayContext<'_>,
        slot: Slot,
        actor: &ActorImage,
        visit: &mut impl FnMut(DelayCause, Duration, Duration, Option<DelayCondition>),
    ) {
        let runtime = &self.runtimes[slot];
        let DelayContext { now, application, consumed_groups, .. } = context;
        let get_age = |time| {
            Duration::from_micros(now.wall.saturating_sub(time))
                .min(now.monotonic - self.started_at)
        };
        let turn_age = get_age(runtime.schedule.started_at);
        let is_running = runtime.schedule.state == TurnState::Running;
        // A running turn's timer and messages are as late as they were at its start.
        let running_time = if is_running { turn_age } else { Duration::ZERO };
        let group = actor.id.group;
        let is_blocked_source = self.is_delayed_by_room(slot, actor)
            && (application.groups.iter())
                .any(|(id, it)| *id != group && it.voter_groups.contains(&group));
        let if_unpaced = || is_blocked_source.then_some(DelayCondition::NoStepRate);
        let if_unconsumed =
            || consumed_groups.contains(&group).then_some(DelayCondition::NoConsumer);
        if let Some(due) = actor.timers.find_next_due(0)
            && due < now.wall
        {
            let lateness = Duration::from_micros(now.wall - due).saturating_sub(running_time);
            visit(DelayCause::Timer { actor: actor.id }, lateness, Duration::ZERO, if_unpaced());
        }
        let step = runtime.step.as_deref();
        let overdue_time = step.map_or(Duration::ZERO, |step| get_overdue_time(step, actor));
        let is_ahead = is_ahead_of_steps(context, runtime, actor);
        let mailbox = DelayCause::Mailbox { actor: actor.id };
        if (step.is_some() || !is_ahead)
            && let Some(arrival_time) = self.find_oldest_arrival(now.monotonic, runtime, actor)
            && let age = (now.monotonic - arrival_time).saturating_sub(running_time)
            && age > overdue_time
        {
            visit(mailbox, age, Duration::ZERO, if_unpaced().filter(|_| step.is_none()));
        }
        self.visit_vote_backlogs(now.monotonic, runtime, actor, |age, condition| {
            visit(mailbox, age.saturating_sub(running_time), Duration::ZERO, Some(condition));
        });
        if let Some(step) = step.filter(|_| !actor.voters.is_empty())
            && let period @ 1.. = actor.get_step_period()
        {
            let next_start = if is_running { runtime.schedule.started_at } else { now.wall };
            let wait_time = self.get_wait_time(now.monotonic, step);
            // A step may start at the end of its period, and the next at the end of the following one.
            let overrun = running_time.saturating_sub(Duration::from_micros(period) * 2);
            let lost_time = step.rate_lag.get_lost_time(next_start, period, wait_time) + overrun;
            let turn_duration = step.rate_lag.turn_duration.max(running_time);
            let is_cause = turn_duration >= Duration::from_micros(period) / 2;
            let cause = DelayCause::Rate {
                actor: actor.id,
                turn_duration: turn_duration * is_cause.into(),
            };
            visit(cause, lost_time, Duration::ZERO, None);
        }
        if is_running {
            let idle_time = if turn_age > overdue_time { turn_age } else { Duration::ZERO };
            visit(DelayCause::Turn { actor: actor.id }, turn_age, idle_time, None);
        } else if runtime.schedule.is_waiting_for_room {
            let room = DelayCause::Room { actor: actor.id };
            let wait_time = runtime.get_refusal_time().map_or(turn_age, get_age);
            if !is_ahead {
                visit(room, wait_time, Duration::ZERO, if_unpaced());
            } else if step.is_some() && wait_time >= context.stall_timeout {
                // A recipient that has no voters takes no vote, and reports no delay of its own.
                visit(room, wait_time, Duration::ZERO, if_unconsumed().or_else(if_unpaced));
            }
        } else if let Some(step) = step
            && let wait_time = self.get_wait_time(now.monotonic, step)
            && wait_time > overdue_time
            && let Some(index) = runtime
                .inputs
                .iter_missing_pairs(actor)
                .min_by_key(|index| actor.inbound.get_last_recorded(*index))
        {
            let (voter, sequence) = (actor.inbound.get_peer(index), actor.get_awaited_vote(index));
            let cause = DelayCause::Vote { voter, sequence, waiter: actor.id };
            visit(cause, wait_time, wait_time, if_unconsumed());
        }
    }

    /// Calls `visit` with the age of the oldest vote of each group that is several steps ahead of the actor.
    fn visit_vote_backlogs(
        &self,
        now: Instant,
        runtime: &ActorRuntime,
        actor: &ActorImage,
        mut visit: impl FnMut(Duration, DelayCondition),
    ) {
        let Some(step) = runtime.step.as_deref().filter(|step| is_paced_by_votes(step, actor))
        else {
            return;
        };
        let (inputs, overdue_time) = (&runtime.inputs, get_overdue_time(step, actor));
        let get_age = |arrival: InputArrival| now - arrival.received_at;
        let is_overdue = |arrival: &InputArrival| get_age(*arrival) > overdue_time;
        let first_index = inputs.get_counts().handled_count;
        if inputs.find_arrival(first_index, &self.inbox).filter(is_overdue).is_none() {
            return;
        }
        let get_voter = |index: u32| actor.inbound.get_peer(index as usize);
        let is_current =
            |index: u32| inputs.count_pending(actor, index as usize) <= step.get_pair_allowance();
        // Reading a pair is far cheaper than reading the arrival of each vote.
        if (0..actor.inbound.get_length() as u32).all(is_current) {
            return;
        }
        let mut voter_groups = BTreeSet::new();
        for oldest in inputs.iter_arrivals(first_index, &self.inbox).take_while(is_overdue) {
            let voter_group = get_voter(oldest.pair_index).group;
            if is_current(oldest.pair_index) || !voter_groups.insert(voter_group) {
                continue;
            }
            let mut arrivals = inputs.iter_arrivals(0, &self.inbox);
            let newest = arrivals.rfind(|it| it.pair_index == oldest.pair_index).unwrap_or(oldest);
            // The votes of a single turn were sent ahead.
            if get_age(oldest) > get_age(newest) + overdue_time {
                // The actor's own group keeps its pace, so it is no clock beside another group.
                let current = actor.voters.iter().filter(|index| is_current(**index));
                let current_groups = (current.map(|index| get_voter(*index)))
                    .filter(|it| {
                        *it != actor.id && (it.group != actor.id.group || it.group == voter_group)
                    })
                    .map(|voter| voter.group)
                    .collect();
                visit(get_age(oldest), DelayCondition::BehindClock { voter_group, current_groups });
            }
            // A stream's parked votes would otherwise all be read in each poll.
            let is_other_backlog = |index: u32| {
                actor.inbound.get_pending_count(index as usize) > 0
                    && !voter_groups.contains(&get_voter(index).group)
            };
            if !(0..actor.inbound.get_length() as u32).any(is_other_backlog) {
                return;
            }
        }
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

fn get_overdue_time(step: &StepState, actor: &ActorImage) -> Duration {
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
