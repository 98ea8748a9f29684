//! The encoding of a vote: a varint header that says which step it is for, then its value.
//!
//! The header is part of the payload, so a multicast stores and transmits it once.

use crate::format::DecodeError;
use crate::format::codec::{Reader, Writer};
use crate::id::{SequenceNumber, StepNumber};

/// The highest step number.
pub const MAX_STEP: u64 = (1 << 62) - 1;
/// The longest vote delay, in steps. An actor's first vote is stored once for each step.
pub const MAX_VOTE_DELAY: u64 = 1024;
/// The longest header: a code, a step and a delay.
pub(crate) const MAX_VOTE_HEADER_BYTES: usize = 1 + 9 + 2;
/// The step and the delay follow, as varints. A delay of 0 stands for `VoteStep::Any`.
const DELAYED_CODE: u64 = 3;
const FIRST_STEP_CODE: u64 = 4;
/// Format version 3 has set this bit in some delays.
const VERSION_3_DELAY_FLAG: u16 = 2048;

/// Which of its recipient's steps a vote is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum VoteStep {
    /// From format version 1, which has no step numbers. It is like `Initial` for a recipient whose
    /// step follows from its pairs' counts, and like `Any` for others.
    Unknown,
    /// From an actor without step numbers, in format versions 2 and 3. Any step takes such a vote.
    Any,
    /// Message `n + 1` of its pair is for step `n`. That is wrong if the sender has left the
    /// recipient out at times, so a vote that seems stale is an error and is never discarded.
    Counted,
    /// From format version 2. Like `Counted`, but certain: a step actor sent it before its step 0.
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
            Self::Unknown | Self::Any | Self::Counted | Self::Initial => None,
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
            DELAYED_CODE => match (reader.read_varint()?, reader.read_integer::<u16>()?) {
                (_, 0) => VoteStep::Any,
                (step, delay) => VoteStep::Delayed { step, delay: delay & !VERSION_3_DELAY_FLAG },
            },
            2 => VoteStep::Initial,
            1 => VoteStep::Counted,
            0 => VoteStep::Unknown,
        };
        match header & 1 {
            1 => Ok(Self { step, value: Some(reader.get_remainder()) }),
            _ if reader.is_empty() => Ok(Self { step, value: None }),
            _ => Err(DecodeError(
                "bytes follow an empty vote, so an earlier release has stored it as an ordinary \
                 message. Restore a checkpoint of that release without this voter group",
            )),
        }
    }

    /// Returns `None` unless `payload` is a valid vote that has a step number.
    #[inline(always)]
    pub(crate) fn read_step_and_delay(payload: &'a [u8]) -> Option<(StepNumber, u16)> {
        let mut reader = Reader::new(payload);
        let header = reader.read_varint().ok()?;
        let (step, delay) = match header >> 1 {
            code @ FIRST_STEP_CODE.. => (code - FIRST_STEP_CODE, 1),
            DELAYED_CODE => {
                (reader.read_varint().ok()?, reader.read_integer().ok().filter(|it| *it > 0)?)
            }
            _ => return None,
        };
        (header & 1 == 1 || reader.is_empty())
            .then_some((StepNumber(step), delay & !VERSION_3_DELAY_FLAG))
    }

    /// The value must follow.
    #[inline]
    pub(crate) fn write_header(self, buffer: &mut Vec<u8>) {
        let code = match self.step {
            VoteStep::Unknown => 0,
            VoteStep::Counted => 1,
            VoteStep::Initial => 2,
            VoteStep::Exact(step) => FIRST_STEP_CODE + step,
            VoteStep::Delayed { .. } | VoteStep::Any => DELAYED_CODE,
        };
        buffer.write_varint(code << 1 | u64::from(self.value.is_some()));
        if let VoteStep::Delayed { step, delay } = self.step {
            buffer.write_varint(step);
            buffer.write_varint(delay.into());
        } else if self.step == VoteStep::Any {
            buffer.extend([0, 0]);
        }
    }

    /// Returns the step of a vote that is message `sequence` of its pair, if it has one. `base_count`
    /// is the pair's entry in `VoteHistory::base_counts`.
    #[inline(always)]
    pub(crate) fn get_step(
        self,
        sequence: SequenceNumber,
        base_count: Option<u64>,
    ) -> Option<StepNumber> {
        let count_votes =
            |base_count: u64| StepNumber(sequence.0.saturating_sub(base_count.saturating_add(1)));
        match self.step {
            VoteStep::Exact(step) | VoteStep::Delayed { step, .. } => Some(StepNumber(step)),
            VoteStep::Counted | VoteStep::Initial => Some(count_votes(base_count.unwrap_or(0))),
            VoteStep::Unknown => base_count.map(count_votes),
            VoteStep::Any => None,
        }
    }

    /// Whether `get_step` is right even if the pair has been rewired.
    pub(crate) fn has_certain_step(self) -> bool {
        !matches!(self.step, VoteStep::Counted | VoteStep::Any)
    }

    #[inline(always)]
    pub(crate) fn get_delay(self) -> u16 {
        match self.step {
            VoteStep::Delayed { delay, .. } => delay,
            _ => 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_vote_decodes_to_itself() {
        let exact_steps = [0, 60, 61, 1 << 30, MAX_STEP].map(VoteStep::Exact);
        let other_steps = [
            VoteStep::Unknown,
            VoteStep::Any,
            VoteStep::Counted,
            VoteStep::Initial,
            VoteStep::new(MAX_STEP, 300),
        ];
        for step in exact_steps.into_iter().chain(other_steps) {
            for value in [None, Some(&[][..]), Some(&[0x80, 1])] {
                let (vote, mut payload) = (Vote { step, value }, Vec::new());
                vote.write_header(&mut payload);
                payload.extend(value.unwrap_or_default());
                assert_eq!(Vote::decode(&payload), Ok(vote));
                let expected = step.get_number().map(|step| (StepNumber(step), vote.get_delay()));
                assert_eq!(Vote::read_step_and_delay(&payload), expected);
            }
        }
    }

    #[test]
    fn flag_of_format_version_3_is_not_part_of_the_delay() {
        let vote = Vote::decode(&[6, 9, 0x82, 0x10]).unwrap();
        assert_eq!(vote, Vote { step: VoteStep::Delayed { step: 9, delay: 2 }, value: None });
    }

    #[test]
    fn votes_of_format_version_1_have_an_unknown_step() {
        for (payload, value) in [(&[][..], None), (&[1], Some(&[][..])), (&[1, 7], Some(&[7]))] {
            assert_eq!(Vote::decode(payload), Ok(Vote { step: VoteStep::Unknown, value }));
        }
    }
}
