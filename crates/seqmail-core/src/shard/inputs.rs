//! The only access to an actor's received messages.
//!
//! They are in its mailbox or, for a step actor, in its vote planes. No pair has messages in both.
//! Code that needs them all first *spills* the planes into the mailbox.
//! Monitoring and the scans over all actors use the other methods, which expose no message.

use super::inbox::Inbox;
use super::mailbox::{Envelope, Mailbox};
use super::steps::VotePlanes;
use super::vote_link::PlaneGeneration;
use crate::id::{ActorId, StepNumber};
use crate::image::{ActorImage, ActorMut};
use crate::prefetch::prefetch_line;
use crate::time::Instant;

/// The messages that an actor has received, and whose receipts are not recorded.
#[derive(Default)]
#[repr(C)]
pub(super) struct ActorInputs {
    planes: VotePlanes,
    mailbox: Mailbox,
    /// The mailbox indexes of the input of a step actor's running turn, apart from that in the planes.
    pub selection: Vec<u32>,
}

#[derive(Clone, Copy)]
pub(super) struct InputCounts {
    pub message_count: usize,
    /// Those that are not in the planes.
    pub mailbox_count: usize,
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
    /// Returns the mailbox, which has each message that a pair counts as pending, each pair's in order.
    #[inline(always)]
    pub fn open_mailbox(&mut self) -> &mut Mailbox {
        &mut self.mailbox
    }

    /// Returns the mailbox and the selection.
    #[inline(always)]
    pub fn get_turn_mailbox(&mut self) -> (&mut Mailbox, &mut Vec<u32>) {
        (&mut self.mailbox, &mut self.selection)
    }

    #[inline(always)]
    pub fn split_for_receipts(&mut self) -> (&mut Mailbox, &VotePlanes) {
        (&mut self.mailbox, &self.planes)
    }

    /// Returns a voter's vote in the front plane, or else that at its entry of `first_indexes`.
    #[inline(always)]
    pub fn get_selected_vote(&self, pair_index: u32, first_indexes: &[u32]) -> Envelope {
        let get_queued = || self.mailbox[first_indexes[pair_index as usize] as usize];
        self.planes.find_front_vote(pair_index).unwrap_or_else(get_queued)
    }

    #[inline(always)]
    pub fn get_planes(&self) -> &VotePlanes {
        &self.planes
    }

    /// Moves the planes' votes to the mailbox. Later ones go there too, until `open_planes`. A running
    /// step continues as one that has selected its votes in the mailbox.
    #[inline(always)]
    pub fn spill_planes(&mut self, actor: &mut ActorMut<'_>) {
        if self.planes.is_open() {
            let first_index = self.mailbox.get_length();
            let running_count = self.planes.spill_votes(&mut self.mailbox);
            self.selection.extend((first_index as u32..).take(running_count as usize));
            for vote in self.mailbox.iter_envelopes(first_index..) {
                actor.get_inbound_mut().add_pending(vote.pair_index as usize);
            }
        }
    }

    /// Returns how many of the pair's messages are in the mailbox or the planes.
    pub fn count_pending(&self, actor: &ActorImage, pair_index: usize) -> u32 {
        actor.inbound.get_pending_count(pair_index) + self.planes.count_votes(pair_index)
    }

    /// Iterates over the pairs of the voters that have no pending vote.
    pub fn iter_missing_pairs(&self, actor: &ActorImage) -> impl Iterator<Item = usize> {
        let indexes = actor.voters.iter().map(|index| *index as usize);
        indexes.filter(|index| self.is_vote_missing(actor, *index))
    }

    /// Whether the pair has no pending vote.
    pub fn is_vote_missing(&self, actor: &ActorImage, pair_index: usize) -> bool {
        self.planes.find_front_vote(pair_index as u32).is_none()
            && actor.inbound.get_pending_count(pair_index) == 0
    }

    /// Adds a message that its pair counts as pending. That pair has no position.
    #[inline(always)]
    pub fn push_message(&mut self, envelope: Envelope) {
        self.mailbox.push_envelope(envelope);
    }

    /// Like `VotePlanes::try_insert_linked`.
    #[inline(always)]
    pub fn try_push_linked_vote(
        &mut self,
        vote: Envelope,
        generation: PlaneGeneration,
        step: StepNumber,
        delay: u16,
    ) -> Option<bool> {
        self.planes.try_insert_linked(vote, generation, step, delay)
    }

    /// Like `VotePlanes::try_insert`.
    pub fn try_push_vote(&mut self, vote: Envelope, depth: u32) -> bool {
        self.planes.try_insert(vote, depth)
    }

    #[inline(always)]
    pub fn set_expected_votes(&mut self, next_step: StepNumber, max_delay: u16) {
        self.planes.set_expected_votes(next_step, max_delay);
    }

    /// Moves the mailbox's votes to the planes, unless something depends on the mailbox's order.
    /// A voter that `is_restricted` stays queued. No turn may be running.
    pub fn open_planes(
        &mut self,
        actor: &mut ActorMut<'_>,
        max_plane_count: usize,
        is_restricted: impl Fn(ActorId) -> bool,
    ) {
        if !self.mailbox.has_marked_prefix() {
            let count_pending = |index: u32| {
                let (inbound, index) = (&actor.inbound, index as usize);
                (!is_restricted(inbound.get_peer(index))).then(|| inbound.get_pending_count(index))
            };
            let moved_pairs = self.planes.add_voters(
                &mut self.mailbox,
                &actor.voters,
                max_plane_count,
                count_pending,
            );
            moved_pairs
                .iter()
                .for_each(|index| actor.get_inbound_mut().remove_last_pending(*index as usize));
        }
    }

    /// The front plane must be complete.
    #[inline(always)]
    pub fn start_plane_step(&mut self) {
        self.planes.start_step();
    }

    /// Removes the votes of a running step from the planes, once their receipts are recorded.
    #[inline(always)]
    pub fn finish_plane_step(&mut self, inbox: &mut Inbox) {
        if self.planes.is_step_running() {
            inbox.sections.release_all(self.planes.iter_front_sections());
            self.planes.finish_step();
        }
    }

    /// Returns the pending votes of the voter whose vote is the oldest or, in the planes, their mean.
    #[inline]
    pub fn estimate_backlog_steps(&self, actor: &ActorImage) -> u32 {
        match self.planes.is_open() && !self.planes.has_queued_voters() {
            true => self.planes.estimate_depth(),
            false => actor.inbound.get_pending_count(self.mailbox[0].pair_index as usize),
        }
    }

    #[inline(always)]
    pub fn get_counts(&self) -> InputCounts {
        InputCounts {
            message_count: self.mailbox.get_length() + self.planes.get_vote_count(),
            mailbox_count: self.mailbox.get_length(),
            handled_count: self.mailbox.get_handled_count(),
            parked_count: self.mailbox.get_parked_count(),
            parked_bytes: self.mailbox.get_parked_bytes(),
        }
    }

    /// Returns the arrival of the message at `index` of the mailbox, if there is one.
    #[inline]
    pub fn find_arrival(&self, index: usize, inbox: &Inbox) -> Option<InputArrival> {
        (index < self.mailbox.get_length()).then(|| get_arrival(self.mailbox[index], inbox))
    }

    /// Returns when the oldest vote in the planes arrived. Every other follows one in the front plane.
    pub fn find_oldest_plane_arrival(&self, inbox: &Inbox) -> Option<InputArrival> {
        let arrivals = self.planes.iter_front_votes().map(|vote| get_arrival(vote, inbox));
        arrivals.min_by_key(|arrival| arrival.received_at)
    }

    /// Returns the earlier of `find_arrival` and `find_oldest_plane_arrival`.
    #[inline]
    pub fn find_oldest_arrival(&self, first_index: usize, inbox: &Inbox) -> Option<InputArrival> {
        let arrivals =
            [self.find_arrival(first_index, inbox), self.find_oldest_plane_arrival(inbox)];
        arrivals.into_iter().flatten().min_by_key(|arrival| arrival.received_at)
    }

    /// Returns when the last message arrived.
    pub fn find_newest_arrival(&self, inbox: &Inbox) -> Option<Instant> {
        let envelopes = self.mailbox.iter_envelopes(..).copied().chain(self.planes.iter_votes());
        envelopes.map(|envelope| get_arrival(envelope, inbox).received_at).max()
    }

    /// Returns the cost of one of the messages.
    pub fn get_sample_cost(&self, inbox: &Inbox) -> Option<usize> {
        let last = self.mailbox.iter_envelopes(..).next_back().copied();
        Some(self.planes.iter_votes().next().or(last)?.read_message(inbox).get_cost())
    }

    /// Iterates over the arrivals of the messages from `first_index` of the mailbox onward, in about
    /// their order. A voter that is far ahead has its votes there, and not in the planes.
    pub fn iter_arrivals(
        &self,
        first_index: usize,
        inbox: &Inbox,
    ) -> impl DoubleEndedIterator<Item = InputArrival> {
        self.mailbox.iter_envelopes(first_index..).map(|envelope| get_arrival(*envelope, inbox))
    }

    /// Makes every message whose receipt is not recorded unhandled.
    pub fn roll_back(&mut self) {
        self.planes.cancel_step();
        self.mailbox.roll_back();
    }

    /// Frees the mailbox's buffers, if it has recorded nothing since the last call.
    pub fn free_if_unused(&mut self) {
        self.mailbox.free_if_unused();
    }

    #[inline(always)]
    pub fn prefetch_plane_header(&self) {
        prefetch_line(std::ptr::from_ref(&self.planes).cast());
    }

    #[inline(always)]
    pub fn prefetch_mailbox_header(&self) {
        self.mailbox.prefetch_header();
    }

    /// Loads the memory that the next message of an actor without steps goes to.
    #[inline(always)]
    pub fn prefetch_tail(&self) {
        self.mailbox.prefetch_tail();
    }

    /// Loads the references to the messages of the next turn.
    #[inline(always)]
    pub fn prefetch_front(&self) {
        if self.planes.is_open() {
            self.planes.prefetch_front();
        }
        self.mailbox.prefetch_front();
    }

    /// Appends the addresses of up to `max_count` messages that the next turn probably takes.
    #[inline(always)]
    pub fn list_next_addresses(&self, max_count: usize, inbox: &Inbox, addresses: &mut Vec<usize>) {
        let get_address = |(section, offset)| inbox.sections.get_address(section) + offset as usize;
        if self.planes.is_open() {
            addresses.extend(self.planes.iter_front_positions(max_count).map(get_address));
        } else {
            let (start, length) = (self.mailbox.get_handled_count(), self.mailbox.get_length());
            let envelopes = self.mailbox.iter_envelopes(start..length.min(start + max_count));
            addresses.extend(envelopes.map(|it| get_address((it.section, it.offset))));
        }
    }
}

#[inline]
fn get_arrival(Envelope { section, pair_index, .. }: Envelope, inbox: &Inbox) -> InputArrival {
    InputArrival { pair_index, received_at: inbox.sections[section as usize].received_at }
}
