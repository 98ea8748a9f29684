//! Step actors: one turn for each step, with the next vote of every voter, sorted by sender.
//!
//! Early votes wait in the mailbox. A step's input therefore does not depend on placement, timing
//! or faults.

use super::mailbox::Mailbox;
use crate::id::GroupId;
use crate::image::ActorImage;
use crate::time::Instant;

/// Which of a step actor's messages can run.
pub(super) struct StepState {
    voter_groups: Vec<GroupId>,
    /// Messages in the mailbox that are not votes.
    ordinary_count: usize,
    /// This many voters, from the first, are known to have a vote in the mailbox.
    present_count: usize,
    /// The next step has all its votes, and no room for its sends.
    pub is_waiting_for_room: bool,
    /// When the actor last ran a step or set its voters.
    pub waiting_since: Instant,
    /// The mailbox indexes of the running turn's messages, in the order of the turn.
    pub selection: Vec<u32>,
}

impl StepState {
    pub fn new(voter_groups: Vec<GroupId>) -> Self {
        Self {
            voter_groups,
            ordinary_count: 0,
            present_count: 0,
            is_waiting_for_room: false,
            waiting_since: Instant::default(),
            selection: Vec::new(),
        }
    }

    pub fn count_arrival(&mut self, pair_index: u32, actor: &ActorImage) {
        self.ordinary_count += usize::from(!self.is_vote(pair_index, actor));
    }

    pub fn has_ordinary_message(&self) -> bool {
        self.ordinary_count > 0
    }

    /// Looks at each voter once in a step, however many votes arrive meanwhile.
    pub fn has_all_votes(&mut self, actor: &ActorImage) -> bool {
        let has_vote =
            |pair_index: &&u32| actor.inbound.get_pending_count(**pair_index as usize) > 0;
        self.present_count +=
            actor.voters[self.present_count..].iter().take_while(has_vote).count();
        self.present_count == actor.voters.len() && self.present_count > 0
    }

    pub fn select_ordinary_messages(
        &mut self,
        max_count: usize,
        mailbox: &Mailbox,
        actor: &ActorImage,
    ) {
        let ordinary = (0..)
            .zip(&mailbox.envelopes)
            .filter(|(_, envelope)| !self.is_vote(envelope.pair_index, actor));
        self.selection =
            ordinary.map(|(index, _)| index).take(max_count.min(self.ordinary_count)).collect();
    }

    /// Selects each voter's oldest vote. `has_all_votes` must hold.
    pub fn select_votes(
        &mut self,
        mailbox: &Mailbox,
        actor: &ActorImage,
        first_indexes: &mut Vec<u32>,
    ) {
        first_indexes.clear();
        first_indexes.resize(actor.inbound.get_length(), 0);
        for (index, envelope) in mailbox.envelopes.iter().enumerate().rev() {
            first_indexes[envelope.pair_index as usize] = index as u32;
        }
        self.selection.clear();
        self.selection
            .extend(actor.voters.iter().map(|pair_index| first_indexes[*pair_index as usize]));
    }

    /// Marks the first `handled_count` selected messages as handled. They must be recorded next.
    pub fn finish_turn(&mut self, is_step: bool, handled_count: usize, mailbox: &mut Mailbox) {
        if !is_step {
            self.ordinary_count -= handled_count;
        }
        // The turn may also have changed the voters.
        self.present_count = 0;
        self.selection.truncate(handled_count);
        self.selection.sort_unstable();
        mailbox.mark_handled(&self.selection);
    }

    fn is_vote(&self, pair_index: u32, actor: &ActorImage) -> bool {
        self.voter_groups.contains(&actor.inbound.get_peer(pair_index as usize).group)
    }
}
