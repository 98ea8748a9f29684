//! Read-only views of a shard's actors, for monitoring. They cost nothing until they are requested.

use std::time::Duration;

use bytes::Bytes;

use super::inputs::ActorInputs;
use super::scheduler::TurnState;
use super::steps::StepState;
use super::{ActorRuntime, ShardHost};
use crate::id::{ActorId, Slot};
use crate::image::{ActorImage, ShardLog};
use crate::inspection::{Activity, ActorInspection, InboundPair, StepInspection};
use crate::metrics::{MissingVote, SlowTurn};
use crate::status::{ActorFault, summarize_error};
use crate::time::{Instant, Now, WallTime};

/// Shorter waits and turns are part of normal operation, and are not reported.
const MIN_VOTE_WAIT: Duration = Duration::from_millis(250);
const MIN_RUNNING_TIME: Duration = Duration::from_millis(250);
const WHOLE_ERROR_COUNT: usize = 4;

/// A step actor that may lack votes.
pub(crate) trait VoteWaiter {
    /// Returns a vote that ranks no later than any missing one.
    fn get_rank_bound(&self) -> MissingVote;
    fn iter_missing_votes(&self) -> impl Iterator<Item = MissingVote>;
    fn find_missing_vote(&self, voter: ActorId) -> Option<MissingVote>;
}

struct WaitingActor<'a> {
    inputs: &'a ActorInputs,
    actor: &'a ActorImage,
    wait_time: Duration,
}

impl WaitingActor<'_> {
    fn build_vote(&self, voter: ActorId, sequence: u64) -> MissingVote {
        let (waiter, wait_time) = (self.actor.id, self.wait_time);
        MissingVote { voter, sequence, waiter_count: 1, waiter, wait_time }
    }
}

impl VoteWaiter for WaitingActor<'_> {
    fn get_rank_bound(&self) -> MissingVote {
        self.build_vote(
            ActorId::default(),
            self.actor.get_next_step().map_or(0, |it| it.0.saturating_add(1)),
        )
    }

    fn iter_missing_votes(&self) -> impl Iterator<Item = MissingVote> {
        self.inputs.iter_missing_pairs(self.actor).map(|index| {
            self.build_vote(self.actor.inbound.get_peer(index), self.actor.get_awaited_vote(index))
        })
    }

    fn find_missing_vote(&self, voter: ActorId) -> Option<MissingVote> {
        let index = self.actor.inbound.find_index(voter)?;
        let is_missing = self.inputs.is_vote_missing(self.actor, index)
            && self.actor.find_voter_rank(index).is_some();
        is_missing.then(|| self.build_vote(voter, self.actor.get_awaited_vote(index)))
    }
}

impl ShardHost {
    /// Returns `None` for an actor that has never received a message.
    pub fn inspect_actor(
        &self,
        now: Now,
        id: ActorId,
        log: &mut ShardLog,
    ) -> Option<ActorInspection> {
        let slot = *self.slots.get(&id)?;
        let state = log.image.get_actor_mut(slot).load_state().map(Bytes::copy_from_slice);
        let (runtime, actor) = (&self.runtimes[slot], log.image.get_actor(slot));
        let mut senders: Vec<_> = (actor.inbound.iter_pairs().enumerate())
            .map(|(index, (sender, sequence))| {
                let mailbox_count = runtime.inputs.count_pending(actor, index);
                InboundPair { sender, sequence, mailbox_count }
            })
            .collect();
        senders.sort_unstable_by_key(|pair| pair.sender);
        let mut recipients: Vec<_> = actor.outbound.iter_pairs().collect();
        recipients.sort_unstable();
        let get_peer = |index: usize| actor.inbound.get_peer(index);
        let step = runtime.step.as_deref().map(|step| StepInspection {
            next_step: actor.estimate_next_step().0,
            voters: actor.voters.iter().map(|index| get_peer(*index as usize)).collect(),
            missing_voters: runtime.inputs.iter_missing_pairs(actor).map(get_peer).collect(),
            wait_time: self.get_wait_time(now.monotonic, step),
        });
        let error =
            runtime.failures.as_ref().and_then(|failures| failures.suspension_error.clone());
        let suspension = error.map(|error| ActorFault::Suspended { actor: id, error });
        let gaps = self.gaps.iter().filter(|((_, recipient), _)| *recipient == id);
        let (counts, oldest) =
            (runtime.inputs.get_counts(), runtime.inputs.find_oldest_arrival(0, &self.inbox));
        Some(ActorInspection {
            activity: get_activity(now.wall, runtime),
            state,
            mailbox_count: counts.message_count as u64,
            parked_count: counts.parked_count as u64,
            mailbox_age: oldest.map(|arrival| now.monotonic - arrival.received_at),
            timers: actor.timers.list_timers(),
            step,
            accepted_total: actor.accepted_total,
            handled_total: actor.handled_total,
            senders,
            recipients,
            is_full_client: self.flow.idle_clients.contains_key(&slot),
            faults: (suspension.into_iter().chain(find_unknown_step(runtime, actor)))
                .chain(gaps.map(|(_, gap)| gap.clone()))
                .collect(),
        })
    }

    /// Returns when message `input_index` of the actor's running turn arrived. The mailbox is
    /// consulted, and not the turn, because parking replaces the section during a long turn.
    pub fn get_arrival_time(&self, slot: Slot, input_index: usize) -> Instant {
        let runtime = &self.runtimes[slot];
        let index = match &runtime.step {
            Some(step) if runtime.inputs.get_planes().is_step_running() => {
                match runtime.inputs.get_planes().find_front_vote(step.vote_order[input_index]) {
                    Some(vote) => return self.inbox.sections[vote.section as usize].received_at,
                    None => runtime.inputs.selection[0] as usize,
                }
            }
            Some(_) => runtime.inputs.selection[input_index] as usize,
            None => runtime.inputs.get_counts().handled_count + input_index,
        };
        let arrival = runtime.inputs.find_arrival(index, &self.inbox);
        arrival.expect("the input of a running turn is in the mailbox").received_at
    }

    /// One bug can suspend every actor, so only the first few keep their whole error.
    pub(super) fn iter_suspensions(&self) -> impl Iterator<Item = ActorFault> {
        let errors = self.runtimes.iter().filter_map(|runtime| {
            Some((runtime.schedule.id, runtime.failures.as_ref()?.suspension_error.as_deref()?))
        });
        errors.enumerate().map(|(index, (actor, error))| {
            let error =
                if index < WHOLE_ERROR_COUNT { error.into() } else { summarize_error(error) };
            ActorFault::Suspended { actor, error }
        })
    }

    pub(super) fn iter_unknown_steps(&self, log: &ShardLog) -> impl Iterator<Item = ActorFault> {
        let actors = self.runtimes.iter().zip(log.image.iter_actors());
        actors.filter_map(|(runtime, actor)| find_unknown_step(runtime, actor))
    }

    pub fn iter_running_turns(&self, now: WallTime) -> impl Iterator<Item = SlowTurn> {
        self.runtimes.iter().filter_map(move |runtime| match get_activity(now, runtime) {
            Activity::Running(duration) if duration >= MIN_RUNNING_TIME => {
                Some(SlowTurn { actor: runtime.schedule.id, duration, is_running: true })
            }
            _ => None,
        })
    }

    /// Iterates over the step actors that have waited for their next step for a while.
    pub fn iter_vote_waiters<'a>(
        &'a self,
        now: Instant,
        log: &'a ShardLog,
    ) -> impl Iterator<Item = impl VoteWaiter> {
        self.runtimes.iter().zip(log.image.iter_actors()).filter_map(move |(runtime, actor)| {
            let wait_time = self.get_wait_time(now, runtime.step.as_deref()?);
            let waiter = WaitingActor { inputs: &runtime.inputs, actor, wait_time };
            (wait_time >= MIN_VOTE_WAIT).then_some(waiter)
        })
    }

    pub(super) fn get_wait_time(&self, now: Instant, step: &StepState) -> Duration {
        now - step.waiting_since.max(self.started_at)
    }
}

fn find_unknown_step(runtime: &ActorRuntime, actor: &ActorImage) -> Option<ActorFault> {
    (runtime.step.is_some() && actor.get_step_progress().is_none())
        .then_some(ActorFault::UnknownStep { actor: actor.id })
}

fn get_activity(now: WallTime, runtime: &ActorRuntime) -> Activity {
    match runtime.schedule.state {
        TurnState::Suspended => Activity::Suspended,
        TurnState::Running => Activity::Running(Duration::from_micros(
            now.saturating_sub(runtime.schedule.started_at),
        )),
        TurnState::Queued => Activity::Queued,
        TurnState::Idle if runtime.schedule.is_waiting_for_room => Activity::WaitingForRoom,
        TurnState::Idle => Activity::Idle,
    }
}
