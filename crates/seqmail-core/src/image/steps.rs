//! A step actor's durable voters and step numbers.

use smallvec::SmallVec;

use super::{ActorImage, ShardLog, Slot};
use crate::prefetch::prefetch;
use crate::turn::{StepProgress, TurnContext, VoterKind};

static INITIAL_PROGRESS: StepProgress = StepProgress {
    next_step: 0,
    first_step: 0,
    voters_step: 0,
    vote_leads: SmallVec::new_const(),
    step_period: 0,
};

impl ActorImage {
    /// Returns `None` for a step actor that format version 1 has stored: any later version records
    /// the step numbers with the first state.
    #[inline(always)]
    pub fn get_step_progress(&self) -> Option<&StepProgress> {
        self.step_progress.as_deref().or_else(|| self.state.is_none().then_some(&INITIAL_PROGRESS))
    }

    #[inline(always)]
    pub fn get_next_step(&self) -> Option<u64> {
        self.get_step_progress().map(|progress| progress.next_step)
    }

    #[inline(always)]
    pub fn get_step_period(&self) -> u64 {
        self.step_progress.as_ref().map_or(0, |progress| progress.step_period)
    }

    #[inline(always)]
    pub fn prefetch_voters(&self) {
        prefetch(self.voters.as_slice());
        self.step_progress.as_deref().into_iter().for_each(prefetch);
    }

    /// Returns the next step, or for an actor without step numbers the most votes of any voter.
    pub fn estimate_next_step(&self) -> u64 {
        let counts = self.voters.iter().map(|index| self.inbound.get_count(*index as usize));
        self.get_next_step().or_else(|| counts.max()).unwrap_or(0)
    }

    /// Returns the number, from 1, of the vote that the next step needs from a voter.
    pub fn get_awaited_vote(&self, pair_index: usize) -> u64 {
        self.get_next_step().unwrap_or_else(|| self.inbound.get_count(pair_index)).saturating_add(1)
    }
}

impl ShardLog {
    /// The turn's sends must be recorded. Returns whether it has changed the voters or skipped steps.
    pub fn record_step_changes(&mut self, slot: Slot, context: &TurnContext) -> bool {
        let actor = &self.image.actors[slot as usize];
        let old_voters = actor.voters.iter().map(|index| actor.inbound.get_peer(*index as usize));
        let new_voters =
            context.voters.as_ref().filter(|voters| !old_voters.eq(voters.iter().copied()));
        new_voters.into_iter().for_each(|voters| self.record_voters(slot, voters));
        let numbering = &context.numbering;
        if numbering.voter_kind != VoterKind::Numbered {
            return new_voters.is_some();
        }
        let mut has_skipped = false;
        self.record_step_progress(slot, |progress, outbound| {
            has_skipped = progress.first_step != numbering.progress.first_step;
            progress.clone_from(&numbering.progress);
            if new_voters.is_some() {
                progress.voters_step = progress.next_step;
            }
            for &(group, own_count) in &numbering.counted_groups {
                let recipients = context.recipients.iter().filter(|actor| actor.group == group);
                let indexes = recipients.filter_map(|recipient| outbound.find_index(*recipient));
                // A vote counts even if the actor has no recipient yet.
                let vote_count = indexes.map(|index| outbound.get_count(index)).fold(1, u64::max);
                progress.raise_lead(group, vote_count - own_count);
            }
        });
        new_voters.is_some() || has_skipped
    }
}
