//! The first pass over received deliveries, while their frame is in the cache.
//!
//! It copies each message of a borrowed frame to its recipient's row, and keeps what `delivery.rs` needs to
//! check the pair without reading the message again. It loads no actor: a frame has few messages for each.

use bytes::Bytes;

use super::ShardHost;
use super::inbox::LaneSection;
use super::input_table::{Location, MAX_ROW_MESSAGE_BYTES};
use super::mailbox::SectionKey;
use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::message::Message;
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::frame::FrameBytes;
use crate::id::{ActorId, SequenceNumber, Slot, StepNumber};
use crate::metrics::Work;
use crate::prefetch::{prefetch_line, prefetch_range};
use crate::turn::{MAX_VOTE_DELAY, Vote, VoteStep};

/// A message for this many of the shard's actors is stored once, and not in each one's row.
const MIN_SHARING_COUNT: usize = 4;
/// How many deliveries ahead their entries and their messages' headers are loaded.
const PREFETCH_DISTANCE: usize = 12;
/// Buffers for more deliveries than this are freed after a pass.
const MAX_IDLE_CAPACITY: usize = 1 << 16;

/// The body of a received data message.
pub(crate) struct DataBody<'a> {
    bytes: FrameBytes<'a>,
    retained: Option<Bytes>,
}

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
    /// The last step that the node waits for, and the votes for later ones since `take_early_count`.
    awaited_step: Option<StepNumber>,
    early_count: u64,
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

impl<'a> DataBody<'a> {
    pub fn new(bytes: FrameBytes<'a>) -> Self {
        Self { bytes, retained: bytes.has_own_buffer().then(|| bytes.to_bytes()) }
    }

    pub fn as_slice(&self) -> &'a [u8] {
        self.bytes.as_slice()
    }

    /// Returns bytes that outlast the frame. All sections share one copy.
    pub fn retain(&mut self) -> Bytes {
        self.retained.get_or_insert_with(|| self.bytes.to_bytes()).clone()
    }
}

impl Delivery {
    /// The encoded message is at `offset` of the body.
    #[inline(always)]
    pub fn new(slot: Slot, offset: u32, sequence: SequenceNumber, kind: DeliveryKind) -> Self {
        Self { slot, offset, fields: sequence.0 << 2 | kind as u64 }
    }

    #[inline(always)]
    fn to_staged(
        self,
        message: Message<'_>,
        location: Location,
        is_for_step_actor: bool,
    ) -> StagedDelivery {
        let (sequence, kind) =
            (SequenceNumber(self.fields >> 2), DeliveryKind::from_bits(self.fields));
        let vote_step = if is_for_step_actor {
            PackedVoteStep::read(message.payload)
        } else {
            PackedVoteStep::NONE
        };
        let sender_tag = DeliveryTag::new(message.actor, sequence, kind);
        StagedDelivery { slot: self.slot, location, sender_tag, vote_step }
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

    /// Beyond it a step is not packed, which leaves room for `add_steps`.
    const MAX_STEP: u64 = 1 << 52;

    #[inline(always)]
    pub fn new(step: VoteStep) -> Option<Self> {
        match step {
            VoteStep::Exact(step @ ..=Self::MAX_STEP) => Some(Self(step << 11 | 1)),
            VoteStep::Delayed { step: step @ ..=Self::MAX_STEP, delay } => (2..=MAX_VOTE_DELAY)
                .contains(&delay.into())
                .then(|| Self(step << 11 | u64::from(delay))),
            VoteStep::Counted => Some(Self::COUNTED),
            _ => None,
        }
    }

    #[inline(always)]
    fn read(payload: &[u8]) -> Self {
        Vote::decode(payload).ok().and_then(|vote| Self::new(vote.step)).unwrap_or(Self::NONE)
    }

    /// `self` must have a step number.
    #[inline(always)]
    pub fn add_steps(self, count: u32) -> Self {
        Self(self.0 + (u64::from(count) << 11))
    }

    /// False unless the vote has a step number.
    #[inline(always)]
    fn is_after(self, step: StepNumber) -> bool {
        self.0 >> 11 > step.0 && self != Self::COUNTED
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
            let Self { awaited_step, early_count, .. } = *self;
            *self = Self { awaited_step, early_count, ..Self::default() };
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
    pub fn set_awaited_step(&mut self, step: StepNumber) {
        self.staging.awaited_step = Some(step);
    }

    /// Returns the number of votes since the last call that cannot complete an awaited step.
    pub fn take_early_count(&mut self) -> u64 {
        std::mem::take(&mut self.staging.early_count)
    }

    #[inline]
    pub fn count_staged_deliveries(&self) -> usize {
        self.staging.deliveries.len()
    }

    /// Stages a section's `deliveries` up to the first malformed one, and takes over the caller's
    /// reference to section `key`.
    pub(super) fn scatter_messages(
        &mut self,
        key: SectionKey,
        lane: LaneSection,
        deliveries: &[Delivery],
        body: &mut DataBody<'_>,
    ) -> Result<(), DecodeError> {
        let first_index = self.staging.deliveries.len();
        self.staging.deliveries.reserve(deliveries.len());
        let length = deliveries.len().min(PREFETCH_DISTANCE) * size_of::<StagedDelivery>();
        prefetch_range(self.staging.deliveries.as_ptr_range().end.cast(), length);
        // Rows replace the copy that keeps a body. Once that is paid, a second one gains nothing.
        let (bytes, is_retained) = (body.as_slice(), body.retained.is_some());
        let result = match is_retained {
            true => self.stage_in_place(deliveries, bytes),
            false => self.fill_rows(deliveries, bytes),
        };
        let staging = &mut self.staging;
        let delivery_count = (staging.deliveries.len() - first_index) as u32;
        staging.sections.push(StagedSection { key, delivery_count, lane });
        if let Some(step) = staging.awaited_step {
            let votes = staging.deliveries[first_index..].iter().map(|it| it.vote_step);
            staging.early_count += votes.filter(|vote| vote.is_after(step)).count() as u64;
        }
        let section = &mut self.inbox.sections[key as usize];
        section.reference_count += delivery_count;
        if is_retained {
            section.bytes = body.retain();
        } else if !staging.unstored.is_empty() {
            let lengths = staging.unstored.iter().map(|(_, length)| *length as usize);
            let byte_count: usize = lengths.clone().sum();
            // Other shards may have recipients of a long message too.
            let is_long = |length| length > MAX_ROW_MESSAGE_BYTES;
            section.bytes = match 2 * byte_count > bytes.len() || { lengths }.any(is_long) {
                true => body.retain(),
                false => staging.copy_unstored_messages(byte_count, bytes),
            };
            staging.unstored.clear();
        }
        result
    }

    fn stage_in_place(&mut self, deliveries: &[Delivery], body: &[u8]) -> Result<(), DecodeError> {
        let Staging { deliveries: staged, has_ordinary_message, .. } = &mut self.staging;
        for (index, delivery) in deliveries.iter().enumerate() {
            prefetch_ahead(deliveries, index, body, staged);
            let message = Message::read(&mut Reader::with_offset(body, delivery.offset as usize))?;
            let is_for_step_actor = self.input_table.is_step_actor(delivery.slot);
            *has_ordinary_message |= !is_for_step_actor;
            staged.push(delivery.to_staged(
                message,
                Location::from_offset(delivery.offset),
                is_for_step_actor,
            ));
        }
        Ok(())
    }

    fn fill_rows(&mut self, deliveries: &[Delivery], body: &[u8]) -> Result<(), DecodeError> {
        let Staging { deliveries: staged, unstored, has_ordinary_message, .. } = &mut self.staging;
        let mut rows = self.input_table.start_writing(deliveries.len());
        let (mut row_count, mut unstored_offset) = (0, None);
        for (index, delivery @ &Delivery { slot, offset, .. }) in deliveries.iter().enumerate() {
            prefetch_ahead(deliveries, index, body, staged);
            let mut reader = Reader::with_offset(body, offset as usize);
            let message = Message::read(&mut reader)?;
            let length = reader.get_offset() - offset as usize;
            let mut row_location = None;
            if unstored_offset != Some(offset) {
                let last_sharer = deliveries.get(index + MIN_SHARING_COUNT - 1);
                if last_sharer.is_none_or(|other| other.offset != offset) {
                    row_location = rows.append_message(slot, &body[offset as usize..], length);
                }
                unstored_offset = row_location.is_none().then_some(offset);
                match row_location {
                    Some(_) => row_count += 1,
                    None => unstored.push((staged.len() as u32, length as u32)),
                }
            }
            let is_for_step_actor = rows.is_step_actor(slot);
            *has_ordinary_message |= !is_for_step_actor;
            let location = row_location.unwrap_or(Location::from_offset(offset));
            staged.push(delivery.to_staged(message, location, is_for_step_actor));
        }
        self.work_counts[Work::RowDelivery] += row_count;
        Ok(())
    }
}

/// A large frame is not in the cache, and nor is the end of `staged`.
#[inline(always)]
fn prefetch_ahead(deliveries: &[Delivery], index: usize, body: &[u8], staged: &[StagedDelivery]) {
    if let Some(delivery) = deliveries.get(index + PREFETCH_DISTANCE) {
        prefetch_line(body.as_ptr().wrapping_add(delivery.offset as usize));
        prefetch_line(staged.as_ptr_range().end.wrapping_add(PREFETCH_DISTANCE).cast());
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
            PackedVoteStep::read(&payload).unpack()
        };
        let largest = PackedVoteStep::MAX_STEP;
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
