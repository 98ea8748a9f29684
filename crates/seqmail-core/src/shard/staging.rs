//! The first pass over received deliveries, while their frame is in the cache.
//!
//! It copies each message to its recipient's row, and keeps what `delivery.rs` needs to check the
//! pair without reading the message again. It loads no actor: a frame has few messages for each.

use bytes::Bytes;

use super::ShardHost;
use super::inbox::LaneSection;
use super::input_table::{Location, MAX_ROW_MESSAGE_BYTES};
use super::mailbox::SectionKey;
use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::message::Message;
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::id::{ActorId, SequenceNumber, Slot};
use crate::metrics::Work;
use crate::turn::{Vote, VoteStep};

/// A message for this many of the shard's actors is stored once, and not in each one's row.
const MIN_SHARING_COUNT: usize = 4;
/// Buffers for more deliveries than this are freed after a pass.
const MAX_IDLE_CAPACITY: usize = 1 << 16;

/// One delivery of a received section.
#[derive(Clone, Copy)]
pub(super) struct Delivery {
    slot: Slot,
    offset: u32,
    /// The sequence number, then two bits of kind.
    fields: u64,
}

/// The deliveries that are not in a mailbox yet, in the order of their arrival.
#[derive(Default)]
pub(super) struct Staging {
    deliveries: Vec<StagedDelivery>,
    sections: Vec<StagedSection>,
    has_ordinary_message: bool,
    /// The current section's messages that are in no row, as (first index in `deliveries`, length).
    unstored: Vec<(u32, u32)>,
}

/// It holds a reference to its section.
#[derive(Clone, Copy)]
pub(super) struct StagedDelivery {
    pub slot: Slot,
    pub location: Location,
    /// Its actor is the sender, and not the recipient.
    pub sender_tag: DeliveryTag,
    pub vote_step: PackedVoteStep,
}

/// It holds one more reference.
#[derive(Clone, Copy)]
pub(super) struct StagedSection {
    pub key: SectionKey,
    pub delivery_count: u32,
    pub lane: LaneSection,
}

/// The usual kinds of `VoteStep`: a step, then 11 bits of delay.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct PackedVoteStep(u64);

impl Delivery {
    /// The encoded message is at `offset` of the body.
    #[inline(always)]
    pub fn new(slot: Slot, offset: u32, sequence: SequenceNumber, kind: DeliveryKind) -> Self {
        Self { slot, offset, fields: sequence.0 << 2 | kind as u64 }
    }
}

impl StagedDelivery {
    #[inline(always)]
    pub fn get_sender(&self) -> ActorId {
        self.sender_tag.get_recipient()
    }
}

impl PackedVoteStep {
    const NONE: Self = Self(0);
    const COUNTED: Self = Self(1 << 11);

    #[inline(always)]
    fn new(payload: &[u8]) -> Self {
        match Vote::decode(payload).map(|vote| vote.step) {
            Ok(VoteStep::Exact(step @ ..0x20_0000_0000_0000)) => Self(step << 11 | 1),
            Ok(VoteStep::Delayed {
                step: step @ ..0x20_0000_0000_0000,
                delay: delay @ 2..2048,
            }) => Self(step << 11 | u64::from(delay)),
            Ok(VoteStep::Counted) => Self::COUNTED,
            _ => Self::NONE,
        }
    }

    /// Returns `None` if the message must be read.
    #[inline(always)]
    pub fn unpack(self) -> Option<VoteStep> {
        match (self.0 >> 11, self.0 as u16 & 2047) {
            (step, 1) => Some(VoteStep::Exact(step)),
            (_, 0) => (self == Self::COUNTED).then_some(VoteStep::Counted),
            (step, delay) => Some(VoteStep::Delayed { step, delay }),
        }
    }
}

impl Staging {
    pub fn is_empty(&self) -> bool {
        self.sections.is_empty()
    }

    pub fn has_ordinary_message(&self) -> bool {
        self.has_ordinary_message
    }

    pub fn get_sections(&self) -> &[StagedSection] {
        &self.sections
    }

    pub fn get_deliveries(&self) -> &[StagedDelivery] {
        &self.deliveries
    }

    /// Removes the first `section_count` sections, which have `delivery_count` deliveries.
    pub fn remove_front(&mut self, section_count: usize, delivery_count: usize) {
        self.sections.drain(..section_count);
        self.deliveries.drain(..delivery_count);
        self.has_ordinary_message &= !self.is_empty();
        if self.is_empty() && self.deliveries.capacity() > MAX_IDLE_CAPACITY {
            *self = Self::default();
        }
    }

    /// Returns the section's own copy of its unstored messages, and makes their deliveries refer to it.
    fn copy_unstored_messages(&mut self, byte_count: usize, body: &[u8]) -> Bytes {
        let mut copy = Vec::with_capacity(byte_count);
        for &(index, length) in &self.unstored {
            let old_location = self.deliveries[index as usize].location;
            let offset = old_location.get_offset().expect("the message is in no row");
            let sharing = self.deliveries[index as usize..].iter_mut();
            for delivery in sharing.take_while(|delivery| delivery.location == old_location) {
                delivery.location = Location::from_offset(copy.len() as u32);
            }
            copy.extend_from_slice(&body[offset as usize..][..length as usize]);
        }
        copy.into()
    }
}

impl ShardHost {
    #[inline]
    pub fn count_staged_deliveries(&self) -> usize {
        self.staging.deliveries.len()
    }

    /// Stages a section's `deliveries` up to the first malformed one, and takes over the caller's
    /// reference to section `key`. `retain` returns all of `body`, if copies would cost more.
    pub(super) fn scatter_messages(
        &mut self,
        key: SectionKey,
        lane: LaneSection,
        deliveries: &[Delivery],
        body: &[u8],
        retain: impl FnOnce() -> Bytes,
    ) -> Result<(), DecodeError> {
        let first_index = self.staging.deliveries.len();
        let result = self.fill_rows(deliveries, body);
        let staging = &mut self.staging;
        let delivery_count = (staging.deliveries.len() - first_index) as u32;
        staging.sections.push(StagedSection { key, delivery_count, lane });
        let section = &mut self.inbox.sections[key as usize];
        section.reference_count += delivery_count;
        if !staging.unstored.is_empty() {
            let lengths = staging.unstored.iter().map(|(_, length)| *length as usize);
            let byte_count: usize = lengths.clone().sum();
            // Other shards may have recipients of a long message too.
            let is_long = |length| length > MAX_ROW_MESSAGE_BYTES;
            section.bytes = match 2 * byte_count > body.len() || { lengths }.any(is_long) {
                true => retain(),
                false => staging.copy_unstored_messages(byte_count, body),
            };
            staging.unstored.clear();
        }
        result
    }

    fn fill_rows(&mut self, deliveries: &[Delivery], body: &[u8]) -> Result<(), DecodeError> {
        let Staging { deliveries: staged, unstored, has_ordinary_message, .. } = &mut self.staging;
        let mut rows = self.input_table.start_writing(deliveries.len());
        staged.reserve(deliveries.len());
        for run in deliveries.chunk_by(|left, right| left.offset == right.offset) {
            let offset = run[0].offset;
            let mut reader = Reader::with_offset(body, offset as usize);
            let message = Message::read(&mut reader)?;
            let (source, length) =
                (&body[offset as usize..], reader.get_offset() - offset as usize);
            let section_location = Location::from_offset(offset);
            for &Delivery { slot, fields, .. } in run {
                let row_location = match run.len() {
                    ..MIN_SHARING_COUNT => rows.append_message(slot, source, length),
                    _ => None,
                };
                if row_location.is_some() {
                    self.work_counts[Work::RowDelivery] += 1;
                } else if unstored.is_empty()
                    || staged.last().is_some_and(|last| last.location != section_location)
                {
                    unstored.push((staged.len() as u32, length as u32));
                }
                let vote_step = if rows.is_step_actor(slot) {
                    PackedVoteStep::new(message.payload)
                } else {
                    *has_ordinary_message = true;
                    PackedVoteStep::NONE
                };
                let (sequence, kind) =
                    (SequenceNumber(fields >> 2), DeliveryKind::from_bits(fields));
                staged.push(StagedDelivery {
                    slot,
                    location: row_location.unwrap_or(section_location),
                    sender_tag: DeliveryTag::new(message.actor, sequence, kind),
                    vote_step,
                });
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::turn::MAX_STEP;

    #[test]
    fn vote_step_is_packed_exactly_or_not_at_all() {
        let pack_and_unpack = |step| {
            let mut payload = Vec::new();
            Vote { step, value: None }.write_header(&mut payload);
            PackedVoteStep::new(&payload).unpack()
        };
        let largest = (1 << 53) - 1;
        for step in [(0, 1), (1, 1), (largest, 1), (0, 2), (largest, 1024)] {
            let step = VoteStep::new(step.0, step.1);
            assert_eq!(pack_and_unpack(step), Some(step));
        }
        assert_eq!(pack_and_unpack(VoteStep::Counted), Some(VoteStep::Counted));
        let others = [VoteStep::Unknown, VoteStep::Any, VoteStep::Initial];
        for step in others
            .into_iter()
            .chain([(largest + 1, 1), (MAX_STEP, 2)].map(|it| VoteStep::new(it.0, it.1)))
        {
            assert_eq!(pack_and_unpack(step), None);
        }
    }
}
