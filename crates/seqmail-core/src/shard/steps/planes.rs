//! A step actor's votes at fixed positions, so that a step neither searches nor reorders them.
//!
//! Plane `d` has vote `d` of each voter's pending ones, at its pair's index. The front plane is thus the
//! next step's input, and early votes are already in their own steps' planes. A step reads its votes
//! where they are, and they stay there until its record. They are not counted as pending in their pairs,
//! which a regular step never touches. A *queued* voter has no position: its votes are in the mailbox,
//! because it is far ahead or has parked ones.

use std::ops::Range;

use crate::id::StepNumber;
use crate::prefetch::{prefetch, prefetch_line};
use crate::shard::mailbox::{Envelope, Mailbox, SectionKey};
use crate::shard::vote_link::PlaneGeneration;

/// Bounds the planes after the first two, of which a voter that is far ahead fills only one position.
const MAX_POSITION_COUNT: usize = 4096;
/// Each call of `add_voters` reads the unparked messages, so it allows this many beyond theirs.
const MAX_QUEUED_COUNT: usize = 256;
const MIN_PLANE_COUNT: usize = 2;
const VACANT: Position = Position { section: SectionKey::MAX - 1, offset: 0 };
/// The pair's messages go to the mailbox.
const UNUSED: Position = Position { section: SectionKey::MAX, offset: 0 };

/// While it is open, it has all pending votes of the pairs that have positions. Otherwise it is empty.
#[derive(Default)]
pub(in crate::shard) struct VotePlanes {
    /// A ring of planes, whose number is a power of two.
    positions: Box<[Position]>,
    /// A vote of the front plane is for this step, and has at most this delay.
    next_step: StepNumber,
    max_delay: u16,
    generation: PlaneGeneration,
    /// The positions of one plane.
    width: u32,
    /// Those that have positions. 0 unless it is open.
    voter_count: u32,
    front_vote_count: u32,
    vote_count: u32,
    front_index: u16,
    plane_count: u16,
    max_plane_count: u16,
    is_step_running: bool,
    has_queued_voters: bool,
}

/// Like an envelope, it keeps its section from being acknowledged.
#[derive(Clone, Copy)]
struct Position {
    section: SectionKey,
    offset: u32,
}

impl Position {
    #[inline(always)]
    fn to_envelope(self, pair_index: usize) -> Option<Envelope> {
        let Self { section, offset } = self;
        (section < VACANT.section).then_some(Envelope {
            section,
            offset,
            pair_index: pair_index as u32,
        })
    }
}

impl VotePlanes {
    #[inline(always)]
    pub fn is_open(&self) -> bool {
        self.voter_count > 0
    }

    /// It must be open.
    #[inline(always)]
    pub fn is_front_complete(&self) -> bool {
        self.front_vote_count == self.voter_count
    }

    #[inline(always)]
    pub fn has_queued_voters(&self) -> bool {
        self.has_queued_voters
    }

    /// Returns the mean number of a voter's votes, rounded up. It must be open.
    #[inline(always)]
    pub fn estimate_depth(&self) -> u32 {
        self.vote_count.div_ceil(self.voter_count)
    }

    pub fn has_position(&self, pair_index: u32) -> bool {
        self.get_plane(0).get(pair_index as usize).is_some_and(|it| it.section != UNUSED.section)
    }

    #[inline(always)]
    pub fn find_front_vote(&self, pair_index: u32) -> Option<Envelope> {
        self.get_plane(0).get(pair_index as usize)?.to_envelope(pair_index as usize)
    }

    /// Whether the front plane is the input of a running turn.
    #[inline(always)]
    pub fn is_step_running(&self) -> bool {
        self.is_step_running
    }

    #[inline(always)]
    pub fn get_vote_count(&self) -> usize {
        self.vote_count as usize
    }

    /// Returns the number of votes behind the first two planes.
    #[inline(always)]
    pub fn count_deep_votes(&self) -> usize {
        let counts = (2..self.plane_count.into()).map(|depth| self.iter_plane(depth).count());
        counts.take_while(|count| *count > 0).sum()
    }

    pub fn count_votes(&self, pair_index: usize) -> u32 {
        let get_vote = |depth| self.get_plane(depth).get(pair_index)?.to_envelope(pair_index);
        (0..self.plane_count.into()).map_while(get_vote).count() as u32
    }

    /// Iterates over the runs of the pairs whose votes here a running step has, in ascending order.
    #[inline(always)]
    pub fn iter_running_ranges(&self) -> impl Iterator<Item = Range<u32>> {
        let (plane, mut end) = (if self.is_step_running { self.get_plane(0) } else { &[] }, 0);
        let is_unused = |position: &Position| position.section == UNUSED.section;
        let mut voter_count = self.voter_count as usize;
        std::iter::from_fn(move || {
            let start = end + plane[end..].iter().position(|it| !is_unused(it))?;
            end = match plane.len() - start == voter_count {
                true => plane.len(),
                false => start + plane[start..].iter().position(is_unused)?,
            };
            voter_count -= end - start;
            Some(start as u32..end as u32)
        })
    }

    /// Iterates over the front plane's votes of `pair_indexes`, which have positions. It must be complete.
    #[inline(always)]
    pub fn select_front_votes(
        &self,
        pair_indexes: &[u32],
    ) -> impl Iterator<Item = Envelope> + Clone {
        let plane = self.get_plane(0);
        pair_indexes.iter().map(move |&pair_index| {
            let Position { section, offset } = plane[pair_index as usize];
            Envelope { section, offset, pair_index }
        })
    }

    /// Iterates over the section and the offset of the first `max_count` positions, filled or not.
    #[inline(always)]
    pub fn iter_front_positions(
        &self,
        max_count: usize,
    ) -> impl Iterator<Item = (SectionKey, u32)> {
        let plane = self.get_plane(0);
        plane[..plane.len().min(max_count)]
            .iter()
            .map(|position| (position.section, position.offset))
    }

    #[inline(always)]
    pub fn iter_front_votes(&self) -> impl Iterator<Item = Envelope> + Clone {
        self.iter_plane(0)
    }

    /// Iterates plane by plane, and so over each pair's votes in order.
    pub fn iter_votes(&self) -> impl DoubleEndedIterator<Item = Envelope> {
        let plane_count = if self.vote_count == 0 { 0 } else { self.plane_count };
        (0..plane_count.into()).flat_map(|depth| self.iter_plane(depth))
    }

    /// Gives each of `voters` that lacks one a position, and moves its votes from `mailbox` here, unless it
    /// has a parked one or more than `max_plane_count`. `count_pending` returns `None` for another that must
    /// stay queued. No envelope may be taken, or held by a duplicate. Returns each moved vote's pair.
    pub fn add_voters(
        &mut self,
        mailbox: &mut Mailbox,
        voters: &[u32],
        max_plane_count: usize,
        count_pending: impl Fn(u32) -> Option<u32>,
    ) -> Vec<u32> {
        let width = voters.iter().max().map_or(1, |index| *index as usize + 1);
        let max_plane_count = max_plane_count.min(MAX_POSITION_COUNT / width).max(MIN_PLANE_COUNT);
        let parked_count = mailbox.get_parked_count();
        if mailbox.get_length() - parked_count > max_plane_count * width + MAX_QUEUED_COUNT {
            return Vec::new();
        }
        let mut counts = vec![0; width];
        for envelope in mailbox.iter_envelopes(parked_count..) {
            counts.get_mut(envelope.pair_index as usize).into_iter().for_each(|count| *count += 1);
        }
        let (old_voter_count, mut plane_count) = (self.voter_count, MIN_PLANE_COUNT);
        let is_movable = |index: &u32| {
            let count = std::mem::take(&mut counts[*index as usize]);
            let is_movable = !self.has_position(*index)
                && count as usize <= max_plane_count
                && count_pending(*index) == Some(count);
            plane_count = plane_count.max(if is_movable { count as usize } else { 0 });
            is_movable
        };
        let added: Vec<_> = voters.iter().copied().filter(is_movable).collect();
        if added.is_empty() {
            return added;
        } else if !self.is_open() {
            let plane_count = plane_count.next_power_of_two();
            self.positions = vec![UNUSED; plane_count * width].into();
            self.generation = self.generation.wrapping_add(1).max(1);
            (self.width, self.plane_count) = (width as u32, plane_count as u16);
        }
        for plane in self.positions.chunks_mut(width) {
            added.iter().for_each(|index| plane[*index as usize] = VACANT);
        }
        self.voter_count = old_voter_count + added.len() as u32;
        self.has_queued_voters = (self.voter_count as usize) < voters.len();
        self.max_plane_count = max_plane_count as u16;
        let mut moved_pairs = Vec::new();
        for envelope in mailbox.remove_after(parked_count).collect::<Vec<_>>() {
            if self.has_position(envelope.pair_index) {
                let depth = &mut counts[envelope.pair_index as usize];
                assert!(self.try_insert(envelope, *depth), "a counted vote has a position");
                *depth += 1;
                moved_pairs.push(envelope.pair_index);
            } else {
                mailbox.push_envelope(envelope);
            }
        }
        moved_pairs
    }

    /// Call whenever either has changed.
    #[inline]
    pub fn set_expected_votes(&mut self, next_step: StepNumber, max_delay: u16) {
        (self.next_step, self.max_delay) = (next_step, max_delay);
    }

    /// Returns the generation and the step of a vote that follows `depth` others of its pair.
    pub fn get_link_fields(&self, depth: u32) -> (PlaneGeneration, StepNumber) {
        (self.generation, self.next_step.add_count(depth))
    }

    /// Adds a vote whose predecessor has entered the planes of `generation`, for the step before. Returns
    /// whether it has completed the front plane, or `None` if its position does not await it.
    #[inline(always)]
    pub fn try_insert_linked(
        &mut self,
        vote: Envelope,
        generation: PlaneGeneration,
        step: StepNumber,
        delay: u16,
    ) -> Option<bool> {
        let depth = step.0.wrapping_sub(self.next_step.0);
        let is_awaited = (generation == self.generation || planted_bug!(LinkOutlastsSpill))
            && depth < self.plane_count.into()
            && delay <= self.max_delay;
        (is_awaited && self.try_fill_position(vote, depth as usize))
            .then(|| (depth == 0) & self.is_front_complete())
    }

    /// `vote` follows `depth` others of its pair. Returns false if it has no position.
    pub fn try_insert(&mut self, vote: Envelope, depth: u32) -> bool {
        vote.pair_index < self.width
            && (depth < self.plane_count.into() || self.add_planes(depth))
            && self.try_fill_position(vote, depth as usize)
    }

    #[inline(always)]
    fn try_fill_position(
        &mut self,
        Envelope { section, offset, pair_index }: Envelope,
        depth: usize,
    ) -> bool {
        let index = self.get_plane_index(depth) * self.width as usize + pair_index as usize;
        let is_vacant = |position: &&mut Position| {
            position.section == VACANT.section || planted_bug!(DuplicateReplacesVote)
        };
        let Some(position) = self.positions.get_mut(index).filter(is_vacant) else { return false };
        *position = Position { section, offset };
        self.front_vote_count += u32::from(depth == 0);
        self.vote_count += 1;
        true
    }

    /// The front plane must be complete.
    #[inline(always)]
    pub fn start_step(&mut self) {
        self.is_step_running = true;
    }

    /// Keeps the votes of a step that has failed.
    pub fn cancel_step(&mut self) {
        self.is_step_running = false;
    }

    /// Iterates over the section of each vote in the front plane, which must be complete.
    #[inline(always)]
    pub fn iter_front_sections(&self) -> impl Iterator<Item = SectionKey> {
        let sections = self.get_plane(0).iter().map(|position| position.section);
        sections.filter(|section| *section != UNUSED.section)
    }

    /// Empties the front plane. The caller records its receipts, and has released its sections.
    #[inline(always)]
    pub fn finish_step(&mut self) {
        let width = self.width as usize;
        let plane = &mut self.positions[usize::from(self.front_index) * width..][..width];
        if width == self.voter_count as usize {
            plane.fill(VACANT);
        } else {
            plane.iter_mut().filter(|it| it.section != UNUSED.section).for_each(|it| *it = VACANT);
        }
        self.vote_count -= self.voter_count;
        self.next_step = self.next_step.add_count(1_u32);
        (self.front_index, self.is_step_running) = (self.get_plane_index(1) as u16, false);
        self.front_vote_count = match self.vote_count {
            0 => 0,
            _ => self.iter_front_votes().count() as u32,
        };
    }

    /// Appends every vote to `mailbox`, plane by plane, and closes the planes. Returns how many of the
    /// first are the input of a running step.
    #[cold]
    pub fn spill_votes(&mut self, mailbox: &mut Mailbox) -> u32 {
        if planted_bug!(SpillReversesPlanes) {
            mailbox.extend(self.iter_votes().rev());
        } else {
            mailbox.extend(self.iter_votes());
        }
        let closed = Self { generation: self.generation, ..Self::default() };
        let Self { is_step_running, voter_count, .. } = std::mem::replace(self, closed);
        if is_step_running { voter_count } else { 0 }
    }

    #[inline(always)]
    pub fn prefetch_position(&self, pair_index: u32, low_step: u32) {
        let depth = low_step.wrapping_sub(self.next_step.0 as u32) as usize;
        let index = self.get_plane_index(depth) * self.width as usize + pair_index as usize;
        prefetch_line(self.positions.as_ptr().wrapping_add(index).cast());
    }

    /// Loads what a step and its record read.
    #[inline(always)]
    pub fn prefetch_front(&self) {
        prefetch(self.get_plane(0));
        if self.vote_count > self.voter_count {
            prefetch(self.get_plane(1));
        }
    }

    #[inline(always)]
    fn get_plane_index(&self, depth: usize) -> usize {
        (usize::from(self.front_index) + depth) & usize::from(self.plane_count.wrapping_sub(1))
    }

    #[inline(always)]
    fn get_plane(&self, depth: usize) -> &[Position] {
        let width = self.width as usize;
        &self.positions[self.get_plane_index(depth) * width..][..width]
    }

    #[inline(always)]
    fn iter_plane(&self, depth: usize) -> impl DoubleEndedIterator<Item = Envelope> + Clone {
        let positions = self.get_plane(depth).iter().enumerate();
        positions.filter_map(|(pair_index, position)| position.to_envelope(pair_index))
    }

    /// Returns false if there may be no plane at `depth`.
    #[cold]
    fn add_planes(&mut self, depth: u32) -> bool {
        if depth >= self.max_plane_count.into() {
            return false;
        }
        let plane_count = (depth as usize + 1).next_power_of_two();
        let (width, mut positions) = (self.width as usize, Vec::new());
        positions.reserve_exact(plane_count * width);
        (0..self.plane_count.into())
            .for_each(|depth| positions.extend_from_slice(self.get_plane(depth)));
        let empty_plane = (self.get_plane(0).iter())
            .map(|position| if position.section == UNUSED.section { UNUSED } else { VACANT });
        (self.plane_count.into()..plane_count).for_each(|_| positions.extend(empty_plane.clone()));
        self.positions = positions.into();
        (self.front_index, self.plane_count) = (0, plane_count as u16);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_vote(pair_index: u32, step: u32) -> Envelope {
        Envelope { section: step, offset: 0, pair_index }
    }

    /// Returns each envelope's pair index and step.
    fn list_votes(votes: impl Iterator<Item = Envelope>) -> Vec<(u32, u32)> {
        votes.map(|vote| (vote.pair_index, vote.section)).collect()
    }

    fn open_planes(voters: &[u32], max_plane_count: usize) -> VotePlanes {
        let mut planes = VotePlanes::default();
        planes.add_voters(&mut Mailbox::default(), voters, max_plane_count, |_| Some(0));
        planes
    }

    #[test]
    fn early_votes_wait_in_their_planes_while_the_ring_turns_and_grows() {
        let (mut planes, mut next_early_step) = (open_planes(&[2, 0], 8), 0);
        for step in 0..14 {
            while next_early_step <= step + step / 2 {
                assert!(planes.try_insert(build_vote(0, next_early_step), next_early_step - step));
                next_early_step += 1;
            }
            assert!(!planes.is_front_complete());
            assert!(planes.try_insert(build_vote(2, step), 0) && planes.is_front_complete());
            planes.start_step();
            assert_eq!(list_votes(planes.iter_front_votes()), [(0, step), (2, step)]);
            assert_eq!(Vec::from_iter(planes.iter_front_sections()), [step, step]);
            planes.finish_step();
        }
        assert_eq!(planes.get_vote_count(), 6);
    }

    #[test]
    fn spill_during_a_step_puts_each_pairs_votes_in_order_after_those_of_the_step() {
        let (mut planes, mut mailbox) = (open_planes(&[0, 1], 3), Mailbox::default());
        for (pair_index, step) in [(1, 0), (1, 1), (0, 0)] {
            assert!(planes.try_insert(build_vote(pair_index, step), step));
        }
        planes.start_step();
        assert!(planes.try_insert(build_vote(1, 2), 2) && planes.try_insert(build_vote(0, 1), 1));
        assert!(!planes.try_insert(build_vote(1, 4), 4));
        assert_eq!(planes.spill_votes(&mut mailbox), 2);
        assert_eq!(list_votes(mailbox.remove_after(0)), [(0, 0), (1, 0), (0, 1), (1, 1), (1, 2)]);
        assert!(!planes.try_insert(build_vote(0, 2), 0));
    }

    #[test]
    fn vote_of_another_sender_has_no_position_in_any_plane() {
        let mut planes = open_planes(&[0, 2], 4);
        for (pair_index, depth) in [(1, 0), (3, 0), (1, 3)] {
            assert!(!planes.try_insert(build_vote(pair_index, 0), depth));
        }
        assert_eq!(planes.get_vote_count(), 0);
    }

    #[test]
    fn pair_ranges_have_just_the_voters() {
        let list_ranges = |voters| {
            let mut planes = open_planes(voters, 2);
            assert_eq!(planes.iter_running_ranges().count(), 0);
            planes.start_step();
            Vec::from_iter(planes.iter_running_ranges())
        };
        assert_eq!(list_ranges(&[7, 1, 2, 4, 6]), [1..3, 4..5, 6..8]);
        assert_eq!(list_ranges(&[3, 0]), [0..1, 3..4]);
    }

    #[test]
    fn opening_leaves_other_messages_and_the_voters_that_are_parked_far_ahead_or_excluded() {
        let (mut planes, mut mailbox) = (VotePlanes::default(), Mailbox::default());
        mailbox.push_parked(build_vote(4, 0), 0);
        let votes = [(0, 0), (1, 7), (0, 1), (2, 0), (2, 1), (0, 2), (3, 0), (4, 1)];
        mailbox.extend(votes.map(|it| build_vote(it.0, it.1)));
        let pending_counts = [Some(3), Some(1), Some(2), None, Some(2)];
        planes.add_voters(&mut mailbox, &[0, 3, 4], 2, |index| pending_counts[index as usize]);
        assert!(!planes.is_open() && mailbox.get_length() == 9);
        planes.add_voters(&mut mailbox, &[0, 2, 3, 4], 2, |index| pending_counts[index as usize]);
        let expected = [(4, 0), (0, 0), (1, 7), (0, 1), (0, 2), (3, 0), (4, 1)];
        assert_eq!(list_votes(mailbox.iter_envelopes(..).copied()), expected);
        assert_eq!(list_votes(planes.iter_votes()), [(2, 0), (2, 1)]);
        assert!(planes.has_queued_voters());
        planes.start_step();
        assert_eq!(Vec::from_iter(planes.iter_running_ranges().flatten()), [2]);
        planes.cancel_step();
        let moved_pairs = planes
            .add_voters(&mut mailbox, &[0, 2, 3, 4], 4, |index| pending_counts[index as usize]);
        assert_eq!(moved_pairs, [0, 0, 0]);
        assert_eq!(list_votes(planes.iter_votes()), [(0, 0), (2, 0), (0, 1), (2, 1), (0, 2)]);
    }
}
