//! The votes of an actor without voters, which has no steps that would take or discard them.
//!
//! It may have left the model, or may resume and need every one, and nothing tells which. So its
//! queues grow, up to a bound for its shard, and then its senders wait as for any slow actor. Only a
//! finite `Timeouts::unused_votes` makes it give up its oldest votes instead. A step that needs one of
//! those is an error, since each pair keeps its newest vote.

use std::collections::BTreeMap;
use std::time::Duration;

use super::ShardHost;
use super::flow::{GROWTH_DELAY, get_growth_limit};
use super::scheduler::TurnState;
use crate::config::{Limits, NodeConfig, PAIR_ALLOWANCE};
use crate::id::{ActorId, Slot, StepNumber};
use crate::image::{ActorImage, ShardLog};
use crate::time::Instant;
use crate::turn::{Application, Vote};

/// The actors without voters that pause or hold a sender or have a grown queue, and since when.
pub(super) type VoterlessActors = BTreeMap<Slot, Instant>;

/// A queue grows by this fraction at a time, which is also how far it can exceed the bound.
const GROWTH_DIVISOR: u32 = 4;

/// The grown queues of a shard's actors without voters.
#[derive(Default)]
pub(super) struct VoterlessQueues {
    /// By recipient and sender.
    allowances: BTreeMap<ActorId, BTreeMap<ActorId, u32>>,
    /// When they reached their bound.
    full_since: Option<Instant>,
}

impl VoterlessQueues {
    pub fn has_actor(&self, actor: ActorId) -> bool {
        self.allowances.contains_key(&actor)
    }

    pub fn find_allowance(&self, recipient: ActorId, sender: ActorId) -> Option<u32> {
        self.allowances.get(&recipient)?.get(&sender).copied()
    }
}

impl ShardHost {
    /// Call once for each tick of the node, after parking.
    pub fn update_voterless_queues(
        &mut self,
        now: Instant,
        config: &NodeConfig,
        log: &mut ShardLog,
    ) {
        let is_voterless = |slot: &Slot| {
            self.runtimes[*slot].step.is_some() && log.image.get_actor(*slot).voters.is_empty()
        };
        let mut slots: Vec<_> = self.flow.iter_restricting_slots().filter(is_voterless).collect();
        let grown = &mut self.flow.get_voterless_queues_mut().allowances;
        grown.retain(|actor, _| self.slots.get(actor).is_some_and(is_voterless));
        slots.extend(grown.keys().map(|actor| self.slots[actor]));
        let add_start = |slot| (slot, *self.voterless_actors.get(&slot).unwrap_or(&now));
        self.voterless_actors = slots.into_iter().map(add_start).collect();
        let has_room = self.measure_voterless_queues(now, &config.limits, log);
        for (slot, since) in self.voterless_actors.clone() {
            if !self.flow.is_restricting_actor(slot) {
                continue;
            }
            let (runtime, actor) = (&self.runtimes[slot], log.image.get_actor(slot));
            // A turn may be about to set the voters.
            let is_idle = runtime.schedule.state == TurnState::Idle
                && !runtime.schedule.is_waiting_for_room
                && runtime.step.as_ref().is_some_and(|step| !step.has_ordinary_message());
            let is_overdue = actor.get_vote_history().summary.is_discarding
                || now - since >= config.timeouts.unused_votes;
            while is_idle && is_overdue && self.discard_older_votes(slot, &config.limits, log) {}
            if has_room {
                self.grow_voterless_queues(slot, now - since, config, log);
            }
        }
    }

    /// Whether an actor without voters may have parked more than the limits allow.
    pub(super) fn has_grown_voterless_queue(&self) -> bool {
        !self.flow.get_voterless_queues().allowances.is_empty()
    }

    /// Returns the fullest actor whose senders wait because of the bound, and when that was reached.
    pub(super) fn find_full_voterless_actor(&self) -> Option<(ActorId, Instant)> {
        let full_since = self.flow.get_voterless_queues().full_since?;
        let slots =
            self.voterless_actors.keys().filter(|slot| self.flow.is_restricting_actor(**slot));
        let runtimes = slots.map(|slot| &self.runtimes[*slot]);
        Some((
            runtimes.max_by_key(|runtime| runtime.inputs.get_counts().parked_bytes)?.schedule.id,
            full_since,
        ))
    }

    /// Returns whether the queues may grow.
    fn measure_voterless_queues(&mut self, now: Instant, limits: &Limits, log: &ShardLog) -> bool {
        let runtimes = self.voterless_actors.keys().map(|slot| &self.runtimes[*slot]);
        let parked_bytes: usize =
            runtimes.map(|runtime| runtime.inputs.get_counts().parked_bytes).sum();
        // Each recipient counts a shared multicast in full.
        let stored_bytes = parked_bytes.min(log.image.get_inbox_bytes());
        let is_full = stored_bytes >= get_growth_limit(limits, false);
        let full_since = &mut self.flow.get_voterless_queues_mut().full_since;
        *full_since = is_full.then(|| full_since.unwrap_or(now));
        !is_full
    }

    /// Raises the allowances of the actor's paused or held voters, which began to wait `wait_time` ago.
    fn grow_voterless_queues(
        &mut self,
        slot: Slot,
        wait_time: Duration,
        config: &NodeConfig,
        log: &ShardLog,
    ) {
        let actor = log.image.get_actor(slot);
        for pair_index in 0..actor.inbound.get_length() {
            let sender = actor.inbound.get_peer(pair_index);
            let is_due = match may_be_unused(actor, sender, &self.application) {
                true if planted_bug!(PrunedActorBlocksVoters) => !is_pruned(actor),
                true => config.timeouts.unused_votes == Duration::MAX,
                // The message that sets its voters may depend on this sender.
                false => wait_time >= GROWTH_DELAY && !planted_bug!(AbsentActorBlocksCreator),
            };
            if is_due
                && self.application.is_vote(sender.group, actor.id.group)
                && self.flow.is_restricted(slot, sender)
            {
                let count = actor.inbound.get_pending_count(pair_index);
                let allowance = count + count / GROWTH_DIVISOR + PAIR_ALLOWANCE;
                let queues = self.flow.get_voterless_queues_mut();
                queues.allowances.entry(actor.id).or_default().insert(sender, allowance);
                self.flow.record_handled_pairs(slot, [pair_index as u32].into_iter());
            }
        }
        self.resume_senders(slot, &config.limits, log);
    }

    /// Discards the older half of each pair that is paused or held. Returns whether there was any.
    fn discard_older_votes(&mut self, slot: Slot, limits: &Limits, log: &mut ShardLog) -> bool {
        let (runtime, actor) = (&mut self.runtimes[slot], log.image.get_actor(slot));
        let count_excess = |pair_index| {
            let sender = actor.inbound.get_peer(pair_index);
            let may_discard = may_be_unused(actor, sender, &self.application);
            let is_excess = may_discard && self.flow.is_restricted(slot, sender);
            if is_excess { actor.inbound.get_pending_count(pair_index) / 2 } else { 0 }
        };
        let mut excess_counts: Vec<_> = (0..actor.inbound.get_length()).map(count_excess).collect();
        let mut indexes = Vec::new();
        let mailbox = runtime.inputs.open_mailbox();
        for (index, envelope) in (0..).zip(mailbox.iter_envelopes(..)) {
            let vote = Vote::decode(envelope.read_message(&self.inbox).payload);
            let count = &mut excess_counts[envelope.pair_index as usize];
            if *count > 0 && vote.is_ok_and(Vote::has_certain_step) {
                *count -= 1;
                indexes.push(index);
            } else {
                *count = 0;
            }
        }
        if indexes.is_empty() {
            return false;
        } else if !actor.get_vote_history().summary.is_discarding {
            tracing::warn!(actor = %actor.id, "an actor without voters has exceeded timeouts.unused_votes; it keeps only its newest votes");
        }
        mailbox.mark_handled(&indexes);
        log.record_vote_summary(slot, |summary| summary.is_discarding = true);
        self.record_receipts(slot, limits, log);
        true
    }
}

/// Whether an actor without voters may never take the votes of `sender`. One that has skipped to a step
/// needs every vote from that step on, and a program controls all but a reduction's votes for one that
/// has not started.
fn may_be_unused(actor: &ActorImage, sender: ActorId, application: &Application) -> bool {
    is_pruned(actor)
        || (actor.estimate_next_step() == StepNumber::FIRST
            && application.is_reduction(sender.group))
}

fn is_pruned(actor: &ActorImage) -> bool {
    actor.voters.is_empty() && actor.get_vote_history().summary.has_set_voters
}
