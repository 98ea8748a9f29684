//! The only access to an actor's received messages.
//!
//! They are in its mailbox or, for a step actor, in its vote planes. On each pair the mailbox's precede
//! the planes'. Code that needs them all opens the mailbox, which *spills* the planes into it.
//! Monitoring and the scans over all actors use the other methods, which expose no message.

use super::inbox::Inbox;
use super::mailbox::{Envelope, Mailbox};
use super::staging::StagedDelivery;
use super::steps::{ExpectedVotes, VotePlanes};
use crate::prefetch::prefetch;
use crate::time::Instant;

/// The messages that an actor has received, and whose receipts are not recorded.
#[derive(Default)]
#[repr(C)]
pub(super) struct ActorInputs {
    planes: Option<Box<VotePlanes>>,
    mailbox: Mailbox,
}

#[derive(Clone, Copy)]
pub(super) struct InputCounts {
    pub message_count: usize,
    /// Like the fields of `Mailbox`.
    pub handled_count: usize,
    pub parked_count: usize,
    pub parked_bytes: usize,
}

/// Where and when a message has arrived.
#[derive(Clone, Copy)]
pub(super) struct InputArrival {
    pub pair_index: u32,
    pub received_at: Instant,
}

impl InputCounts {
    #[inline(always)]
    pub fn get_unhandled_count(self) -> usize {
        self.message_count - self.handled_count
    }
}

impl ActorInputs {
    /// Returns the mailbox, which has every message of the actor, each pair's in order.
    #[inline(always)]
    pub fn open_mailbox(&mut self) -> &mut Mailbox {
        self.spill_inputs();
        &mut self.mailbox
    }

    /// Returns the mailbox without a spill. It has the ordinary messages and the running turn's input.
    #[inline(always)]
    pub fn get_turn_mailbox(&mut self) -> &mut Mailbox {
        &mut self.mailbox
    }

    /// Moves the planes' votes to the mailbox. Later ones go there too, until `open_planes`.
    #[inline(always)]
    pub fn spill_inputs(&mut self) {
        if let Some(planes) = self.planes.as_deref_mut().filter(|planes| planes.is_open()) {
            planes.spill_votes(&mut self.mailbox);
        }
    }

    /// Adds a message that is not a vote.
    #[inline(always)]
    pub fn push_message(&mut self, envelope: Envelope) {
        self.mailbox.push_envelope(envelope);
    }

    /// Adds the last of a pair's `pending_count` messages, if it is an expected vote with a position.
    #[inline(always)]
    pub fn try_push_expected_vote(
        &mut self,
        delivery: &StagedDelivery,
        vote: Envelope,
        pending_count: u32,
    ) -> bool {
        self.planes.as_deref_mut().is_some_and(|planes| {
            planes.is_expected(delivery.get_sender().group, delivery.vote_step, pending_count)
                && planes.try_insert(vote, pending_count)
        })
    }

    #[inline(always)]
    pub fn is_front_plane_incomplete(&self) -> bool {
        self.planes.as_deref().is_some_and(VotePlanes::is_front_incomplete)
    }

    #[inline]
    pub fn set_expected_votes(&mut self, get_expected: impl FnOnce() -> Option<ExpectedVotes>) {
        if let Some(planes) = &mut self.planes {
            planes.set_expected_votes(get_expected());
        }
    }

    /// Adds the last of a pair's `pending_count` votes.
    #[inline(always)]
    pub fn push_vote(&mut self, vote: Envelope, pending_count: u32) {
        if !self.planes.as_deref_mut().is_some_and(|it| it.try_insert(vote, pending_count)) {
            if !planted_bug!(VoteOvertakesPlanes) {
                self.spill_inputs();
            }
            self.mailbox.push_envelope(vote);
        }
    }

    #[inline(always)]
    pub fn has_open_planes(&self) -> bool {
        self.planes.as_deref().is_some_and(VotePlanes::is_open)
    }

    /// Moves the mailbox's votes to planes, if they all fit and nothing depends on the mailbox's order.
    /// No turn may be running. `count_votes` returns a pair's pending votes.
    pub fn open_planes(
        &mut self,
        pair_count: usize,
        max_plane_count: usize,
        count_votes: impl Fn(u32) -> u32,
    ) {
        if !self.has_open_planes() && !self.mailbox.has_marked_prefix() {
            let planes = self.planes.get_or_insert_default();
            planes.open(&mut self.mailbox, pair_count, max_plane_count, count_votes);
        }
    }

    /// Appends the next step's votes to the mailbox, in the order of `voters`, if a plane has just those.
    #[inline]
    pub fn start_plane_step(&mut self, voters: &[u32]) -> bool {
        self.planes.as_deref_mut().is_some_and(|it| it.start_step(voters, &mut self.mailbox))
    }

    #[inline]
    pub fn finish_step(&mut self) {
        self.planes.iter_mut().for_each(|planes| planes.finish_step());
    }

    #[inline(always)]
    pub fn get_counts(&self) -> InputCounts {
        let vote_count = self.planes.as_deref().map_or(0, VotePlanes::get_vote_count);
        InputCounts {
            message_count: self.mailbox.get_length() + vote_count,
            handled_count: self.mailbox.get_handled_count(),
            parked_count: self.mailbox.get_parked_count(),
            parked_bytes: self.mailbox.get_parked_bytes(),
        }
    }

    /// Returns the arrival of the message at `index` of the mailbox, if there is one.
    #[inline]
    pub fn find_arrival(&self, index: usize, inbox: &Inbox) -> Option<InputArrival> {
        (index < self.mailbox.get_length()).then(|| get_arrival(&self.mailbox[index], inbox))
    }

    /// Returns the first arrival of `iter_arrivals`.
    #[inline]
    pub fn find_oldest_arrival(&self, first_index: usize, inbox: &Inbox) -> Option<InputArrival> {
        let vote = self.planes.as_deref().and_then(VotePlanes::find_oldest_vote);
        let arrivals = self.find_arrival(first_index, inbox).into_iter();
        arrivals.chain(vote.map(|vote| get_arrival(vote, inbox))).min_by_key(|it| it.received_at)
    }

    /// Iterates over the arrivals of the messages from `first_index` of the mailbox onward, and of
    /// those in the planes, in about the order of their arrival.
    pub fn iter_arrivals(
        &self,
        first_index: usize,
        inbox: &Inbox,
    ) -> impl DoubleEndedIterator<Item = InputArrival> {
        let to_arrival = |envelope| get_arrival(envelope, inbox);
        let mut queued = self.mailbox.iter_envelopes(first_index..);
        let mut merged = Vec::new();
        if let Some(planes) = self.planes.as_deref().filter(|planes| planes.is_open()) {
            merged.extend(std::mem::take(&mut queued).chain(planes.iter_votes()).map(to_arrival));
            merged.sort_by_key(|arrival: &InputArrival| arrival.received_at);
        }
        queued.map(to_arrival).chain(merged)
    }

    /// Makes every message whose receipt is not recorded unhandled.
    pub fn roll_back(&mut self) {
        self.open_mailbox().roll_back();
    }

    /// Frees the buffers and returns true, if the actor has recorded nothing since the last call.
    pub fn free_if_unused(&mut self) -> bool {
        let is_unused = self.mailbox.free_if_unused();
        if is_unused {
            self.planes.take_if(|planes| planes.get_vote_count() == 0);
        }
        is_unused
    }

    /// Loads the planes' header. `prefetch_tail` and `visit_next_inputs` read it.
    #[inline(always)]
    pub fn prefetch_planes(&self) {
        self.planes.as_deref().into_iter().for_each(prefetch);
    }

    /// Loads the memory that the next `count` envelopes go to.
    #[inline(always)]
    pub fn prefetch_tail(&self, count: usize) {
        match self.planes.as_deref().filter(|planes| planes.is_open()) {
            Some(planes) => planes.prefetch_positions(),
            None => self.mailbox.prefetch_tail(count),
        }
    }

    /// Loads the envelopes of the next turn.
    #[inline(always)]
    pub fn prefetch_front(&self) {
        match self.planes.as_deref().filter(|planes| planes.is_open()) {
            Some(planes) => {
                let votes = planes.get_front_plane();
                prefetch(votes);
                self.mailbox.prefetch_tail(votes.len());
            }
            None => self.mailbox.prefetch_front(),
        }
    }

    /// Calls `visit` with up to `max_count` envelopes that the next turn probably takes, for prefetching.
    #[inline(always)]
    pub fn visit_next_inputs(&self, max_count: usize, visit: impl FnMut(&Envelope)) {
        match self.planes.as_deref().filter(|planes| planes.is_open()) {
            Some(planes) => planes.iter_front_votes().take(max_count).for_each(visit),
            None => {
                let (start, length) = (self.mailbox.get_handled_count(), self.mailbox.get_length());
                self.mailbox.iter_envelopes(start..length.min(start + max_count)).for_each(visit)
            }
        }
    }
}

#[inline]
fn get_arrival(&Envelope { section, pair_index, .. }: &Envelope, inbox: &Inbox) -> InputArrival {
    InputArrival { pair_index, received_at: inbox.sections[section as usize].received_at }
}
