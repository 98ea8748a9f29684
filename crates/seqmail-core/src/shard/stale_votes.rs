//! Deterministic steps: step `n` takes only votes for step `n`.
//!
//! A vote is *regular* if it is for the step that its rank in its pair implies, which one comparison
//! at its arrival shows. Only an irregular vote, or one that a step has left out, causes a scan of
//! the mailbox. That discards the votes which no step can take, and finds skipped and repeated ones.

use super::ShardHost;
use crate::config::Limits;
use crate::format::message::Message;
use crate::id::{SequenceNumber, Slot, StepNumber};
use crate::image::{ActorImage, EdgeChange, ShardLog};
use crate::turn::{TurnContext, Vote, VoteStep};

#[derive(Default)]
pub(super) struct VoteScan {
    /// No step may run before the next scan.
    pub is_due: bool,
    /// The last scan has left an irregular vote, which a later step must not take unchecked.
    has_irregular_vote: bool,
    /// As of the last scan. New voters cause another, so until then only a stale vote needs one.
    has_no_voters: bool,
    /// A vote's sequence number alone does not give its step.
    pub has_base_counts: bool,
}

/// What a scan has seen of one pair.
#[derive(Clone, Copy, Default)]
struct PairScan {
    is_voter: bool,
    stale_count: u32,
    kept_count: u32,
}

impl VoteScan {
    pub fn new(actor: &ActorImage) -> Self {
        let has_base_counts = actor.get_vote_history().base_counts.values().any(|count| *count > 0);
        Self { has_base_counts, ..Self::default() }
    }

    /// `vote` is the last of its pair's `pending_count` messages.
    #[inline(always)]
    pub fn check_arrival(
        &mut self,
        vote: Vote<'_>,
        sequence: SequenceNumber,
        pending_count: u32,
        next_step: StepNumber,
        find_base_count: impl FnOnce() -> Option<u64>,
    ) {
        let needs_base = self.has_base_counts && vote.step.get_number().is_none();
        let base_count = needs_base.then(find_base_count).flatten();
        let expected = next_step.add_count(pending_count - 1);
        let is_regular = |step| {
            if self.has_no_voters {
                step >= next_step
            } else {
                step == expected || planted_bug!(StaleVoteTaken) && step < expected
            }
        };
        self.is_due |= vote.step == VoteStep::Unknown
            || !vote.get_step(sequence, base_count).is_none_or(is_regular);
    }
}

impl ShardHost {
    /// Records the receipts of the votes for past steps, if a scan is due. An error says why the
    /// next step can never run.
    pub(super) fn discard_stale_votes(
        &mut self,
        slot: Slot,
        limits: &Limits,
        log: &mut ShardLog,
    ) -> Result<(), String> {
        let runtime = &mut self.runtimes[slot];
        let Some(state) = runtime.step.as_mut().filter(|step| step.scan.is_due) else {
            return Ok(());
        };
        let actor = log.image.get_actor(slot);
        if state.count_earlier_messages(&runtime.inputs, actor) > 0 {
            return Ok(());
        }
        let Some(next_step) = actor.get_next_step() else {
            state.scan.is_due = false;
            return Ok(());
        };
        runtime.inputs.spill_planes(&mut log.image.get_actor_mut(slot));
        let actor = log.image.get_actor(slot);
        let mut pairs = vec![PairScan::default(); actor.inbound.get_length()];
        actor.voters.iter().for_each(|index| pairs[*index as usize].is_voter = true);
        let is_reducer = self.application.is_reduction(actor.id.group) && !actor.voters.is_empty();
        let base_counts = &actor.get_vote_history().base_counts;
        let (mut stale_indexes, mut has_irregular_vote) = (Vec::new(), false);
        let mailbox = runtime.inputs.open_mailbox();
        for (index, envelope) in (0..).zip(mailbox.iter_envelopes(..)) {
            let Message { actor: voter, payload } = envelope.read_message(&self.inbox);
            if !state.is_voter_group(voter.group) {
                continue;
            } else if actor.is_removed() {
                stale_indexes.push(index);
                continue;
            }
            let vote = Vote::decode(payload)
                .map_err(|error| format!("invalid vote from {voter}: {error}"))?;
            let pair = &mut pairs[envelope.pair_index as usize];
            let sequence = actor
                .inbound
                .get_last_recorded(envelope.pair_index as usize)
                .add_count(pair.stale_count + pair.kept_count + 1);
            let expected = next_step.add_count(pair.kept_count);
            let step =
                vote.get_step(sequence, base_counts.get(&voter).copied()).unwrap_or(expected);
            // A contributor without steps counts the steps in which it is no member with `None`.
            let is_counted = is_reducer && vote.step == VoteStep::Counted;
            let is_filler = is_counted && vote.value.is_none();
            // A later contribution may be from an actor that joins.
            let is_stray = (is_reducer && !pair.is_voter && step <= next_step)
                || (is_counted && step < next_step);
            if is_filler && pair.kept_count == 0 && step < next_step {
                pair.stale_count += 1;
                stale_indexes.push(index);
            } else if is_stray && !is_filler {
                return Err(format!(
                    "actor {voter} has contributed, but is not a contributor in start_reduction, \
                     and no `join` has made it one for step {step}. An actor without steps \
                     contributes `None` for each step in which it is no member"
                ));
            } else if pair.kept_count == 0 && step < next_step {
                if !vote.has_certain_step() {
                    return Err(format!(
                        "vote {sequence} of voter {voter} has no step number, so it counts for \
                         step {step}, but the next step is {next_step}. A voter that is not \
                         in set_voters for every step must pass the step of each vote"
                    ));
                } else if step < actor.get_voter_end(envelope.pair_index as usize, pair.is_voter) {
                    return Err(format!(
                        "voter {voter} has sent two votes for step {step}, or one after a vote for \
                         a later step. Send each recipient one vote for each step, in order"
                    ));
                } else if actor.has_run_unnumbered_step(step) {
                    return Err(format!(
                        "voter {voter} has sent a vote for step {step}, which ran under a release \
                         without step numbers; the next step is {next_step}. If that voter joined \
                         late, restore the earlier checkpoint with code in which it passes the \
                         step of each vote. If this actor has left the model, call skip_to_step \
                         with a later step"
                    ));
                }
                pair.stale_count += 1;
                stale_indexes.push(index);
            } else if pair.kept_count == 0 && step > next_step && pair.is_voter {
                if actor.get_vote_history().summary.is_discarding {
                    return Err(format!(
                        "the next step is {next_step}, and the oldest vote of voter {voter} is for \
                         step {step}: the actor had no voters for timeouts.unused_votes, and \
                         discarded earlier votes. Call skip_to_step before those votes are sent, or \
                         raise that timeout"
                    ));
                }
                return Err(format!(
                    "voter {voter} has sent no vote for step {next_step}, and one for step {step}. \
                     A voter abstains with send_empty_vote, and passes the step of each vote if it \
                     steps at another rate. An actor that starts late calls skip_to_step"
                ));
            } else {
                pair.kept_count += 1;
                has_irregular_vote |= step != expected;
            }
        }
        let has_no_voters = actor.voters.is_empty();
        state.scan = VoteScan { is_due: false, has_irregular_vote, has_no_voters, ..state.scan };
        if !stale_indexes.is_empty() {
            state.forget_present_votes();
            mailbox.mark_handled(&stale_indexes);
            self.record_receipts(slot, limits, log);
        }
        Ok(())
    }

    /// Records a step actor's voters and step numbers, after the turn's sends and receipts.
    pub(super) fn record_step_changes(
        &mut self,
        slot: Slot,
        context: &TurnContext,
        is_step: bool,
        log: &mut ShardLog,
    ) {
        let runtime = &mut self.runtimes[slot];
        let Some(state) = &mut runtime.step else { return };
        let old_period = log.image.get_actor(slot).get_step_period();
        let is_rewired = log.record_step_changes(slot, context, is_step);
        if let Some(digest) = context.start.digest {
            log.record_edge_change(slot, EdgeChange::SetStartDigest(digest));
        }
        let mut actor = log.image.get_actor_mut(slot);
        if is_rewired {
            runtime.inputs.spill_planes(&mut actor);
        }
        let has_other_votes = || state.has_other_votes(&runtime.inputs, &actor);
        let is_due =
            is_rewired || (is_step && (state.scan.has_irregular_vote || has_other_votes()));
        state.scan.is_due |= is_due;
        let is_restricted =
            |sender| self.flow.is_restricting() && self.flow.is_restricted(slot, sender);
        let new_period = actor.get_step_period();
        state.update_planes(is_step, &mut runtime.inputs, actor, is_restricted);
        match new_period {
            period @ 1.. if is_step => self.defer_next_step(slot, period),
            period if period != old_period => state.deferred_until = None,
            _ => {}
        }
    }
}
