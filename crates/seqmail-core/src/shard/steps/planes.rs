//! A step actor's votes at fixed positions, so that a step neither searches nor reorders them.
//!
//! Plane `d` has vote `d` of each pair's waiting ones, at the pair's index. The front plane is thus the
//! next step's input, and early votes are already in their own steps' planes.

use smallvec::SmallVec;

use crate::id::GroupId;
use crate::prefetch::prefetch;
use crate::shard::input_table::Location;
use crate::shard::mailbox::{Envelope, Mailbox, SectionKey};
use crate::shard::staging::PackedVoteStep;

/// Bounds the planes after the first two, of which a voter that is far ahead fills only one position.
const MAX_POSITION_COUNT: usize = 4096;
const VACANT: Envelope =
    Envelope { section: SectionKey::MAX, location: Location::from_offset(0), pair_index: 0 };

/// While it is open, it has all of its actor's votes but those of a running step. Otherwise it is empty.
#[derive(Default)]
pub(in crate::shard) struct VotePlanes {
    /// A ring of planes, whose number is a power of two.
    positions: Vec<Envelope>,
    headers: SmallVec<[PlaneHeader; 2]>,
    pair_count: u32,
    front_index: u32,
    vote_count: u32,
    max_plane_count: u16,
    is_open: bool,
    /// The mailbox has one vote of each voter, which precedes those in the planes.
    is_step_running: bool,
    expected: Option<ExpectedVotes>,
}

/// What the votes of an actor's next step look like. One that matches needs no other check, so its
/// arrival does not load the rest of the actor.
#[derive(Clone, Copy)]
pub(in crate::shard) struct ExpectedVotes {
    pub step: PackedVoteStep,
    pub voter_group: GroupId,
    pub voter_count: u32,
}

#[derive(Clone, Copy, Default)]
struct PlaneHeader {
    vote_count: u32,
    /// The position that was filled first.
    oldest_pair_index: u32,
}

impl VotePlanes {
    #[inline(always)]
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    #[inline(always)]
    pub fn get_vote_count(&self) -> usize {
        self.vote_count as usize
    }

    /// Every other vote follows one in the front plane.
    pub fn find_oldest_vote(&self) -> Option<&Envelope> {
        let header = self.headers.get(self.front_index as usize).filter(|it| it.vote_count > 0)?;
        Some(&self.get_plane(0)[header.oldest_pair_index as usize])
    }

    /// Iterates plane by plane, and so over each pair's votes in order.
    pub fn iter_votes(&self) -> impl DoubleEndedIterator<Item = &Envelope> {
        let plane_count = if self.vote_count == 0 { 0 } else { self.headers.len() };
        let positions = (0..plane_count).flat_map(|depth| self.get_plane(depth));
        positions.filter(|envelope| envelope.section != VACANT.section)
    }

    /// Moves the votes of `mailbox` here, unless a pair has more than `max_plane_count`. None may be
    /// taken, parked or held by a duplicate. `count_votes` returns 0 for a pair without votes.
    pub fn open(
        &mut self,
        mailbox: &mut Mailbox,
        pair_count: usize,
        max_plane_count: usize,
        count_votes: impl Fn(u32) -> u32,
    ) {
        let max_plane_count = max_plane_count.min(MAX_POSITION_COUNT / pair_count).max(2);
        let fits =
            |envelope: &Envelope| count_votes(envelope.pair_index) as usize <= max_plane_count;
        if mailbox.get_length() > max_plane_count * pair_count
            || !mailbox.iter_envelopes(..).all(fits)
        {
            return;
        }
        self.positions.clear();
        self.positions.resize(pair_count, VACANT);
        self.headers = SmallVec::from_elem(PlaneHeader::default(), 1);
        (self.pair_count, self.front_index) = (pair_count as u32, 0);
        (self.max_plane_count, self.is_open) = (max_plane_count as u16, true);
        let mut counts = vec![0; if mailbox.get_length() == 0 { 0 } else { pair_count }];
        mailbox.retain_envelopes(|envelope| {
            let count = &mut counts[envelope.pair_index as usize];
            *count += 1;
            count_votes(envelope.pair_index) == 0 || !self.try_insert(*envelope, *count)
        });
    }

    /// Call whenever the actor's next step or voters have changed.
    #[inline]
    pub fn set_expected_votes(&mut self, expected: Option<ExpectedVotes>) {
        self.expected = expected;
    }

    /// Whether the last of a pair's `pending_count` messages is the vote that its rank implies.
    #[inline(always)]
    pub fn is_expected(&self, group: GroupId, step: PackedVoteStep, pending_count: u32) -> bool {
        self.expected.is_some_and(|it| {
            it.voter_group == group && it.step.add_steps(pending_count - 1) == step
        })
    }

    /// Whether the next step certainly lacks a vote.
    #[inline(always)]
    pub fn is_front_incomplete(&self) -> bool {
        let get_front_count = || self.headers[self.front_index as usize].vote_count;
        self.is_open && self.expected.is_some_and(|it| get_front_count() < it.voter_count)
    }

    /// `vote` is the last of its pair's `pending_count`. Returns false if it has no position.
    #[inline(always)]
    pub fn try_insert(&mut self, vote: Envelope, pending_count: u32) -> bool {
        // It wraps around for the first vote of a sender that the running step does not name.
        let depth = pending_count.wrapping_sub(1 + u32::from(self.is_step_running)) as usize;
        if !self.is_open
            || vote.pair_index >= self.pair_count
            || (depth >= self.headers.len() && !self.add_planes(depth))
        {
            return false;
        }
        let index = self.get_plane_index(depth);
        let position =
            &mut self.positions[index * self.pair_count as usize + vote.pair_index as usize];
        assert!(position.section == VACANT.section, "two votes have one position");
        *position = vote;
        let header = &mut self.headers[index];
        if header.vote_count == 0 {
            header.oldest_pair_index = vote.pair_index;
        }
        header.vote_count += 1;
        self.vote_count += 1;
        true
    }

    /// Appends the front plane to `mailbox` in the order of `voters`, if it has their votes and no other.
    #[inline]
    pub fn start_step(&mut self, voters: &[u32], mailbox: &mut Mailbox) -> bool {
        if !self.is_open
            || self.headers[self.front_index as usize].vote_count as usize != voters.len()
        {
            return false;
        }
        let (index, pair_count) = (self.front_index as usize, self.pair_count as usize);
        let plane = &mut self.positions[index * pair_count..][..pair_count];
        let has_vote = |pair_index: &u32| {
            plane.get(*pair_index as usize).is_some_and(|vote| vote.section != VACANT.section)
        };
        if !voters.iter().all(has_vote) {
            return false;
        }
        mailbox.extend(
            voters.iter().map(|index| std::mem::replace(&mut plane[*index as usize], VACANT)),
        );
        self.headers[index].vote_count = 0;
        self.vote_count -= voters.len() as u32;
        (self.front_index, self.is_step_running) = (self.get_plane_index(1) as u32, true);
        true
    }

    /// Call when the receipts of the running step's votes are about to be recorded.
    #[inline]
    pub fn finish_step(&mut self) {
        self.is_step_running = false;
    }

    /// Appends every vote to `mailbox`, each pair's in order, and closes the planes.
    #[cold]
    pub fn spill_votes(&mut self, mailbox: &mut Mailbox) {
        if planted_bug!(SpillReversesPlanes) {
            mailbox.extend(self.iter_votes().rev().copied());
        } else {
            mailbox.extend(self.iter_votes().copied());
        }
        self.headers.clear();
        (self.vote_count, self.is_open, self.is_step_running) = (0, false, false);
    }

    #[inline(always)]
    pub fn get_front_plane(&self) -> &[Envelope] {
        if self.is_open { self.get_plane(0) } else { &[] }
    }

    #[inline(always)]
    pub fn iter_front_votes(&self) -> impl Iterator<Item = &Envelope> {
        self.get_front_plane().iter().filter(|envelope| envelope.section != VACANT.section)
    }

    /// Loads the planes that the next votes probably go to.
    #[inline(always)]
    pub fn prefetch_positions(&self) {
        prefetch(&self.positions[..]);
    }

    #[inline(always)]
    fn get_plane_index(&self, depth: usize) -> usize {
        (self.front_index as usize + depth) & (self.headers.len() - 1)
    }

    #[inline(always)]
    fn get_plane(&self, depth: usize) -> &[Envelope] {
        let pair_count = self.pair_count as usize;
        &self.positions[self.get_plane_index(depth) * pair_count..][..pair_count]
    }

    /// Returns false if there may be no plane at `depth`.
    #[cold]
    fn add_planes(&mut self, depth: usize) -> bool {
        if depth >= usize::from(self.max_plane_count) {
            return false;
        }
        let front_index = std::mem::take(&mut self.front_index) as usize;
        let (plane_count, pair_count) = ((depth + 1).next_power_of_two(), self.pair_count as usize);
        self.positions.rotate_left(front_index * pair_count);
        self.positions.resize(plane_count * pair_count, VACANT);
        self.headers.rotate_left(front_index);
        self.headers.resize(plane_count, PlaneHeader::default());
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_vote(pair_index: u32, step: u32) -> Envelope {
        Envelope { section: step, location: Location::from_offset(0), pair_index }
    }

    /// Returns each envelope's pair index and step.
    fn take_votes(mailbox: &mut Mailbox) -> Vec<(u32, u32)> {
        mailbox.remove_after(0).map(|vote| (vote.pair_index, vote.section)).collect()
    }

    fn open_planes(pair_count: usize, max_plane_count: usize) -> (VotePlanes, Mailbox) {
        let (mut planes, mut mailbox) = (VotePlanes::default(), Mailbox::default());
        planes.open(&mut mailbox, pair_count, max_plane_count, |_| 0);
        (planes, mailbox)
    }

    #[test]
    fn early_votes_wait_in_their_planes_while_the_ring_turns_and_grows() {
        let (mut planes, mut mailbox) = open_planes(2, 8);
        let mut next_early_step = 0;
        for step in 0..14 {
            while next_early_step <= step + step / 2 {
                assert!(
                    planes.try_insert(build_vote(0, next_early_step), next_early_step - step + 1)
                );
                next_early_step += 1;
            }
            assert!(!planes.start_step(&[1, 0], &mut mailbox));
            assert!(planes.try_insert(build_vote(1, step), 1));
            assert_eq!(planes.find_oldest_vote().map(|vote| vote.pair_index), Some(0));
            assert!(planes.start_step(&[1, 0], &mut mailbox));
            assert_eq!(take_votes(&mut mailbox), [(1, step), (0, step)]);
            planes.finish_step();
        }
        assert_eq!(planes.get_vote_count(), 6);
    }

    #[test]
    fn spill_during_a_step_puts_each_pairs_votes_in_order_after_those_of_the_step() {
        let (mut planes, mut mailbox) = open_planes(3, 2);
        for (pair_index, step) in [(1, 0), (1, 1), (0, 0)] {
            assert!(planes.try_insert(build_vote(pair_index, step), step + 1));
        }
        assert!(planes.start_step(&[0, 1], &mut mailbox));
        assert!(planes.try_insert(build_vote(1, 2), 3) && planes.try_insert(build_vote(0, 1), 2));
        for (pair_index, pending_count) in [(1, 4), (2, 1), (3, 2)] {
            assert!(!planes.try_insert(build_vote(pair_index, 0), pending_count));
        }
        planes.spill_votes(&mut mailbox);
        assert_eq!(take_votes(&mut mailbox), [(0, 0), (1, 0), (0, 1), (1, 1), (1, 2)]);
        assert!(!planes.try_insert(build_vote(0, 2), 1));
    }

    #[test]
    fn plane_with_a_vote_of_another_sender_starts_no_step() {
        let (mut planes, mut mailbox) = open_planes(3, 2);
        assert!(planes.try_insert(build_vote(0, 0), 1) && planes.try_insert(build_vote(2, 0), 1));
        assert!(!planes.start_step(&[0, 1], &mut mailbox));
        assert!(planes.try_insert(build_vote(1, 0), 1));
        assert!(!planes.start_step(&[0, 1], &mut mailbox));
    }

    #[test]
    fn opening_takes_all_votes_or_none_and_leaves_ordinary_messages() {
        let (mut planes, mut mailbox) = (VotePlanes::default(), Mailbox::default());
        mailbox.extend([(0, 0), (1, 7), (0, 1), (0, 2), (1, 8)].map(|it| build_vote(it.0, it.1)));
        let count_votes = |pair_index| if pair_index == 0 { 3 } else { 0 };
        planes.open(&mut mailbox, 3, 2, count_votes);
        assert!(!planes.is_open() && mailbox.get_length() == 5);
        planes.open(&mut mailbox, 3, 3, count_votes);
        assert_eq!(take_votes(&mut mailbox), [(1, 7), (1, 8)]);
        assert_eq!(Vec::from_iter(planes.iter_votes().map(|vote| vote.section)), [0, 1, 2]);
    }
}
