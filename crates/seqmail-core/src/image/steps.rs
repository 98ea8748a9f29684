//! A step actor's durable voters and step numbers.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::operation::{END_VOTERS, VOTE_HISTORY, VOTE_SUMMARY};
use super::{ActorImage, ShardImage, ShardLog};
use crate::id::{GroupId, Slot, StepNumber};
use crate::prefetch::prefetch;
use crate::turn::{
    InitialVotes, MAX_STEP, StepOrigin, StepProgress, TurnContext, VoteHistory, VoteSummary,
    VoterKind,
};

static EMPTY_HISTORY: VoteHistory = VoteHistory {
    summary: VoteSummary {
        source: None,
        vote_end: 0,
        has_set_voters: false,
        step_origin: StepOrigin::Started,
        is_discarding: false,
    },
    send_sources: SmallVec::new_const(),
    initial_votes: InitialVotes::new(),
    voter_ends: BTreeMap::new(),
    base_counts: BTreeMap::new(),
};
static INITIAL_PROGRESS: StepProgress = StepProgress {
    next_step: 0,
    first_step: 0,
    voters_step: 0,
    vote_leads: SmallVec::new_const(),
    step_period: 0,
};

impl ActorImage {
    #[inline(always)]
    pub fn get_vote_history(&self) -> &VoteHistory {
        self.vote_history.as_deref().unwrap_or(&EMPTY_HISTORY)
    }

    #[inline(always)]
    pub fn has_vote_history(&self) -> bool {
        self.vote_history.is_some()
    }

    /// Returns the step after the last one that has taken a vote of the pair.
    pub fn get_voter_end(&self, pair_index: usize, is_voter: bool) -> StepNumber {
        StepNumber(match self.get_step_progress() {
            Some(progress) if is_voter && progress.next_step > progress.voters_step => {
                progress.next_step
            }
            _ => {
                let voter_ends = &self.get_vote_history().voter_ends;
                voter_ends.get(&self.inbound.get_peer(pair_index)).copied().unwrap_or(0)
            }
        })
    }

    /// Whether `step` has run under a release without step numbers, so that its votes were counted.
    pub fn has_run_unnumbered_step(&self, step: StepNumber) -> bool {
        self.get_vote_history().summary.step_origin != StepOrigin::Started
            && self.get_step_progress().is_some_and(|progress| step.0 < progress.first_step)
    }

    pub(super) fn end_voters(&mut self, step: u64) {
        let voters = self.voters.iter().map(|index| (self.inbound.get_peer(*index as usize), step));
        self.vote_history.get_or_insert_default().voter_ends.extend(voters);
    }

    /// Returns `None` for a step actor of format version 1 whose step is unknown.
    #[inline(always)]
    pub fn get_step_progress(&self) -> Option<&StepProgress> {
        self.step_progress.as_deref().or_else(|| self.state.is_none().then_some(&INITIAL_PROGRESS))
    }

    #[inline(always)]
    pub fn get_next_step(&self) -> Option<StepNumber> {
        self.get_step_progress().map(|progress| StepNumber(progress.next_step))
    }

    #[inline(always)]
    pub fn get_step_period(&self) -> u64 {
        self.step_progress.as_ref().map_or(0, |progress| progress.step_period)
    }

    #[inline(always)]
    pub fn prefetch_step_numbers(&self, should_include_voters: bool) {
        if should_include_voters {
            prefetch(self.voters.as_slice());
        }
        self.step_progress.as_deref().into_iter().for_each(prefetch);
        self.vote_history.as_deref().into_iter().for_each(prefetch);
    }

    /// Whether the actor has called `remove_actor`.
    #[inline]
    pub fn is_removed(&self) -> bool {
        self.step_progress.as_ref().is_some_and(|progress| progress.next_step == MAX_STEP)
            && self.state.as_ref().is_none_or(|state| state.get_length() == 0)
    }

    /// Returns the next step if the actor has run one since it last skipped any, and otherwise 0.
    pub fn count_run_steps(&self) -> u64 {
        let progress = self.step_progress.as_ref().filter(|it| it.next_step > it.first_step);
        progress.map_or(0, |progress| progress.next_step)
    }

    /// Returns the next step or, if that is unknown, the most votes of any voter.
    pub fn estimate_next_step(&self) -> StepNumber {
        let counts = self.voters.iter().map(|index| {
            let (history, index) = (self.get_vote_history(), *index as usize);
            history
                .count_votes(self.inbound.get_peer(index), self.inbound.get_last_recorded(index).0)
        });
        self.get_next_step().or_else(|| counts.max().map(StepNumber)).unwrap_or(StepNumber::FIRST)
    }

    /// Returns the number, from 1, of the vote that the next step needs from a voter.
    pub fn get_awaited_vote(&self, pair_index: usize) -> u64 {
        self.get_next_step()
            .map_or_else(|| self.inbound.get_last_recorded(pair_index).0, |step| step.0)
            .saturating_add(1)
    }
}

impl ShardImage {
    /// Returns the group and the next step of the last step actor that updates have changed since the
    /// last call.
    pub fn take_last_step(&mut self) -> Option<(GroupId, StepNumber)> {
        let actor = self.actors.get(self.last_stepped.take()?.to_index())?;
        Some((actor.id.group, actor.get_next_step()?))
    }
}

impl ShardLog {
    /// Returns whether the turn has changed the voters or skipped steps.
    pub fn record_step_changes(
        &mut self,
        slot: Slot,
        context: &TurnContext,
        is_step: bool,
    ) -> bool {
        let (actor, numbering) = (&self.image.actors[slot], &context.numbering);
        let old_voters = actor.voters.iter().map(|index| actor.inbound.get_peer(*index as usize));
        let voters = context.resolve_voters(old_voters.clone());
        let new_voters = voters.as_deref().filter(|voters| !old_voters.eq(voters.iter().copied()));
        let is_numbered = numbering.voter_kind == VoterKind::Numbered;
        let old_progress = actor.step_progress.as_deref().unwrap_or(&INITIAL_PROGRESS);
        // The votes that arrived while the step was unknown have not been checked.
        let is_rewired = new_voters.is_some()
            || (is_numbered && actor.get_vote_history().summary.step_origin == StepOrigin::Unknown)
            || (is_numbered && old_progress.voters_step != numbering.progress.voters_step);
        let has_skipped = is_numbered && old_progress.first_step != numbering.progress.first_step;
        let has_voters = new_voters.map_or(actor.voters.len(), <[_]>::len) > 0;
        let end_step = old_progress.next_step + u64::from(is_step);
        if is_rewired && actor.step_progress.is_some() && end_step > old_progress.voters_step {
            self.record_value(END_VOTERS, slot, &end_step).end_voters(end_step);
        }
        new_voters.into_iter().for_each(|voters| self.record_voters(slot, voters));
        self.record_vote_summary(slot, |summary| {
            summary.has_set_voters |= context.voters.is_some();
            summary.has_set_voters &= has_voters || !has_skipped;
            summary.is_discarding &= !is_step;
            summary.step_origin = numbering.step_origin;
        });
        if is_numbered {
            let progress = &numbering.progress;
            if new_voters.is_some() {
                let voters_step = progress.next_step;
                self.record_step_progress(slot, &StepProgress { voters_step, ..progress.clone() });
            } else {
                self.record_step_progress(slot, progress);
            }
            let history = self.image.actors[slot].get_vote_history();
            let (old_votes, new_votes) = (&history.initial_votes, &numbering.initial_votes);
            if !(old_votes.is_empty() && new_votes.is_empty()) && old_votes != new_votes {
                let initial_votes = numbering.initial_votes.clone();
                self.record_vote_history(slot, VoteHistory { initial_votes, ..history.clone() });
            }
        }
        is_rewired
    }

    /// Records nothing if the actor has a history and `change` has no effect.
    #[inline]
    pub fn record_vote_summary(&mut self, slot: Slot, change: impl FnOnce(&mut VoteSummary)) {
        let history = self.image.actors[slot].vote_history.as_deref();
        let old_summary = history.map(|history| history.summary);
        let mut summary = old_summary.unwrap_or_default();
        change(&mut summary);
        if old_summary != Some(summary) {
            let actor = self.record_value(VOTE_SUMMARY, slot, &summary);
            actor.vote_history.get_or_insert_default().summary = summary;
        }
    }

    pub fn record_vote_history(&mut self, slot: Slot, history: VoteHistory) {
        let actor = self.record_value(VOTE_HISTORY, slot, &history);
        actor.vote_history = Some(Box::new(history));
    }
}
