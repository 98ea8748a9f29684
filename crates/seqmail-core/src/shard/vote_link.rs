//! Ties a route's target to its pair's positions in the recipient's planes.
//!
//! A link is made when a vote has passed its pair's counter and entered a plane. It then accepts only that
//! sender's next number, with the next step, while the planes have not been spilled. Such a vote is the
//! pair's next, unless another lane has brought it already, and then its position is not vacant.

use crate::id::{ActorId, GroupId, SequenceNumber, StepNumber};

/// Counts the openings of one actor's planes, from 1.
pub(super) type PlaneGeneration = u32;

/// It names its whole sender, because a later run can put another pair's target at a delivery's index.
/// Of each number it has the low bits. The planes check the whole step, which no two votes of a pair share.
#[derive(Clone, Copy)]
pub(super) struct VoteLink {
    sender_key: u64,
    sender_group: GroupId,
    generation: PlaneGeneration,
    next_sequence: u32,
    /// From a vote's sequence number to its step.
    step_offset: u32,
}

impl VoteLink {
    pub const NONE: Self =
        Self { generation: 0, sender_key: 0, sender_group: 0, next_sequence: 0, step_offset: 0 };

    /// The other arguments are those of a vote that the planes of `generation` have just taken.
    pub fn new(
        generation: PlaneGeneration,
        sender: ActorId,
        sequence: SequenceNumber,
        step: StepNumber,
    ) -> Self {
        Self {
            generation,
            sender_key: sender.key,
            sender_group: sender.group,
            next_sequence: (sequence.0 as u32).wrapping_add(1),
            step_offset: step.0.wrapping_sub(sequence.0) as u32,
        }
    }

    #[inline(always)]
    pub fn is_none(&self) -> bool {
        self.generation == 0
    }

    /// Returns the low bits of the step that the vote with `sequence` must be for.
    #[inline(always)]
    pub fn get_low_step(&self, sequence: SequenceNumber) -> u32 {
        (sequence.0 as u32).wrapping_add(self.step_offset)
    }

    /// Returns the generation of the planes that have the vote's predecessor, if the link expects it.
    #[inline(always)]
    pub fn find_generation(
        &self,
        sender: ActorId,
        sequence: SequenceNumber,
        step: StepNumber,
    ) -> Option<PlaneGeneration> {
        let is_expected = (self.sender_key, self.sender_group) == (sender.key, sender.group)
            && (self.next_sequence == sequence.0 as u32
                || planted_bug!(LinkedVoteOvertakesDeferred))
            && (self.get_low_step(sequence) == step.0 as u32 || planted_bug!(LinkTakesAnyStep));
        is_expected.then_some(self.generation)
    }

    /// Call when the planes have taken the expected vote.
    #[inline(always)]
    pub fn advance(&mut self) {
        self.next_sequence = self.next_sequence.wrapping_add(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_expects_only_its_senders_next_number_with_the_next_step() {
        let sender = ActorId { group: 1, key: 1 };
        // The last two had the first's 32-bit hash, which once stood for the sender.
        let others = [(1, 2), (2, 1), (1, 1 << 32 | 1), (0, 1 << 48 | 1), (1, 2_971_215_074)];
        let mut link = VoteLink::new(7, sender, SequenceNumber(u32::MAX.into()), StepNumber(4));
        for (sequence, step) in [(1 << 32, 5), ((1 << 32) + 1, 6)] {
            let find = |sender, sequence, step| {
                link.find_generation(sender, SequenceNumber(sequence), StepNumber(step))
            };
            assert_eq!(find(sender, sequence, step), Some(7));
            for (group, key) in others {
                assert_eq!(find(ActorId { group, key }, sequence, step), None);
            }
            assert_eq!(find(sender, sequence + 1, step + 1), None);
            assert_eq!(find(sender, sequence, step + 1), None);
            link.advance();
        }
    }

    #[test]
    #[cfg(feature = "planted-bugs")]
    fn planted_bugs_are_caught() {
        use crate::planted_bugs::PlantedBug::{LinkTakesAnyStep, LinkedVoteOvertakesDeferred};
        for bug in [LinkTakesAnyStep, LinkedVoteOvertakesDeferred] {
            bug.assert_caught_by(link_expects_only_its_senders_next_number_with_the_next_step);
        }
    }
}
