//! Keeps an actor without voters from stopping its senders for good.
//!
//! Such an actor has no steps, so its votes never become stale. It may have left the model, or may
//! still name voters and need those votes. It therefore first slows its senders like any other actor,
//! and gives up its oldest votes only after `Timeouts::unused_votes`. A step that needs one of them
//! is an error, since each pair keeps its newest vote.

use std::collections::BTreeMap;

use super::ShardHost;
use super::scheduler::TurnState;
use crate::config::{Limits, NodeConfig};
use crate::format::message::Message;
use crate::image::{ActorImage, ShardLog, Slot};
use crate::time::Instant;
use crate::turn::Vote;

/// The actors without voters that pause or hold a sender, and since when.
pub(super) type VoterlessActors = BTreeMap<Slot, Instant>;

impl ShardHost {
    /// Call once for each tick of the node, after parking.
    pub fn discard_unused_votes(&mut self, now: Instant, config: &NodeConfig, log: &mut ShardLog) {
        let is_voterless = |slot: &Slot| {
            let actor = &log.image.actors[*slot as usize];
            // An actor that has skipped to a step needs every vote from that step on.
            let is_unwired = actor.voters.is_empty() && actor.estimate_next_step() == 0;
            self.cells[*slot as usize].step.is_some() && (is_unwired || is_pruned(actor))
        };
        let slots = self.flow.iter_restricting_slots().filter(is_voterless);
        self.voterless_actors =
            slots.map(|slot| (slot, *self.voterless_actors.get(&slot).unwrap_or(&now))).collect();
        for (slot, since) in self.voterless_actors.clone() {
            let (cell, actor) = (&self.cells[slot as usize], &log.image.actors[slot as usize]);
            // A turn may be about to set the voters.
            let is_idle = cell.schedule.state == TurnState::Idle
                && !cell.schedule.is_waiting_for_room
                && cell.step.as_ref().is_some_and(|step| !step.has_ordinary_message());
            let is_overdue = actor.get_vote_history().summary.is_discarding
                || now - since >= config.timeouts.unused_votes;
            while is_idle && is_overdue && self.discard_older_votes(slot, &config.limits, log) {}
        }
    }

    /// Discards the older half of each pair that is paused or held. Returns whether there was any.
    fn discard_older_votes(&mut self, slot: Slot, limits: &Limits, log: &mut ShardLog) -> bool {
        let (cell, actor) = (&mut self.cells[slot as usize], &log.image.actors[slot as usize]);
        let count_excess = |pair_index| {
            let sender = actor.inbound.get_peer(pair_index);
            // A program controls every other vote for an actor that has not set voters yet.
            let may_discard = is_pruned(actor) || self.application.is_reduction(sender.group);
            let is_excess = may_discard && self.flow.is_restricted(slot, sender);
            if is_excess { actor.inbound.get_pending_count(pair_index) / 2 } else { 0 }
        };
        let mut excess_counts: Vec<_> = (0..actor.inbound.get_length()).map(count_excess).collect();
        let mut indexes = Vec::new();
        for (index, envelope) in (0..).zip(&cell.mailbox.envelopes) {
            let bytes = &self.inbox.sections[envelope.section as usize].bytes;
            let vote = Vote::decode(Message::read_validated(bytes, envelope.offset).payload);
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
        cell.mailbox.mark_handled(&indexes);
        log.record_vote_summary(slot, |summary| summary.is_discarding = true);
        self.record_receipts(slot, limits, log);
        true
    }
}

fn is_pruned(actor: &ActorImage) -> bool {
    actor.voters.is_empty() && actor.get_vote_history().summary.has_set_voters
}
