//! The encoding of a vote: a varint header that says which step it is for, then its value.
//!
//! The header is part of the payload, so a multicast stores and transmits it once.

use crate::format::DecodeError;
use crate::format::codec::{Reader, Writer};

/// The highest step number.
pub const MAX_STEP: u64 = (1 << 62) - 1;
/// The longest vote delay, in steps. An actor's first vote is stored once for each step.
pub const MAX_VOTE_DELAY: u64 = 1024;
/// The step and the delay follow, as varints.
const DELAYED_CODE: u64 = 3;
const FIRST_STEP_CODE: u64 = 4;

/// Which of its recipient's steps a vote is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum VoteStep {
    /// Format version 1 has no step numbers. Any step takes such a vote.
    Unknown,
    /// Message `n + 1` of its pair is for step `n`. That is wrong if the sender has left the
    /// recipient out at times, so a vote that seems stale is an error and is never discarded.
    Counted,
    /// Like `Counted`, from a step actor before its step 0. Its pair's first is certainly for step 0.
    Initial,
    Exact(u64),
    /// Like `Exact`, with a delay of 2 or more, which flow control must allow for.
    Delayed {
        step: u64,
        delay: u16,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vote<'a> {
    pub(crate) step: VoteStep,
    /// `None` in an empty vote.
    pub value: Option<&'a [u8]>,
}

impl VoteStep {
    pub fn new(step: u64, delay: u64) -> Self {
        match delay {
            ..=1 => Self::Exact(step),
            _ => Self::Delayed { step, delay: delay.min(MAX_VOTE_DELAY) as u16 },
        }
    }

    pub fn get_number(self) -> Option<u64> {
        match self {
            Self::Exact(step) | Self::Delayed { step, .. } => Some(step),
            Self::Unknown | Self::Counted | Self::Initial => None,
        }
    }
}

impl<'a> Vote<'a> {
    #[inline(always)]
    pub fn decode(payload: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(payload);
        let header = if payload.is_empty() { 0 } else { reader.read_varint()? };
        let step = match header >> 1 {
            code @ FIRST_STEP_CODE.. => VoteStep::Exact(code - FIRST_STEP_CODE),
            DELAYED_CODE => {
                VoteStep::Delayed { step: reader.read_varint()?, delay: reader.read_integer()? }
            }
            2 => VoteStep::Initial,
            1 => VoteStep::Counted,
            0 => VoteStep::Unknown,
        };
        Ok(Self { step, value: (header & 1 == 1).then_some(reader.get_remainder()) })
    }

    /// The value must follow.
    #[inline]
    pub(crate) fn write_header(self, buffer: &mut Vec<u8>) {
        let code = match self.step {
            VoteStep::Unknown => 0,
            VoteStep::Counted => 1,
            VoteStep::Initial => 2,
            VoteStep::Exact(step) => FIRST_STEP_CODE + step,
            VoteStep::Delayed { .. } => DELAYED_CODE,
        };
        buffer.write_varint(code << 1 | u64::from(self.value.is_some()));
        if let VoteStep::Delayed { step, delay } = self.step {
            buffer.write_varint(step);
            buffer.write_varint(delay.into());
        }
    }

    /// Returns the step of a vote that is message `sequence` of its pair, if it has one.
    #[inline(always)]
    pub(crate) fn get_step(self, sequence: u64) -> Option<u64> {
        match self.step {
            VoteStep::Exact(step) | VoteStep::Delayed { step, .. } => Some(step),
            VoteStep::Counted | VoteStep::Initial => Some(sequence.saturating_sub(1)),
            VoteStep::Unknown => None,
        }
    }

    /// Whether `get_step` is right even if the pair has been rewired.
    pub(crate) fn has_certain_step(self, sequence: u64) -> bool {
        self.step.get_number().is_some() || (self.step, sequence) == (VoteStep::Initial, 1)
    }

    #[inline(always)]
    pub(crate) fn get_delay(self) -> u16 {
        if let VoteStep::Delayed { delay, .. } = self.step { delay } else { 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_vote_decodes_to_itself() {
        let exact_steps = [0, 60, 61, 1 << 30, MAX_STEP].map(VoteStep::Exact);
        let other_steps =
            [VoteStep::Unknown, VoteStep::Counted, VoteStep::Initial, VoteStep::new(MAX_STEP, 300)];
        for step in exact_steps.into_iter().chain(other_steps) {
            for value in [None, Some(&[][..]), Some(&[0x80, 1])] {
                let (vote, mut payload) = (Vote { step, value }, Vec::new());
                vote.write_header(&mut payload);
                payload.extend(value.unwrap_or_default());
                assert_eq!(Vote::decode(&payload), Ok(vote));
            }
        }
    }

    #[test]
    fn votes_of_format_version_1_have_an_unknown_step() {
        for (payload, value) in [(&[][..], None), (&[1], Some(&[][..])), (&[1, 7], Some(&[7]))] {
            assert_eq!(Vote::decode(payload), Ok(Vote { step: VoteStep::Unknown, value }));
        }
    }
}
