//! A delivery's recipient, sequence number and kind, and the encoding of a series of them.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use super::DecodeError;
use super::codec::{Reader, write_varints};
use crate::id::{ActorId, SequenceNumber};

const SEQUENCE_SHIFT: u32 = 18;
const GROUP_AND_KIND_MASK: u64 = (1 << SEQUENCE_SHIFT) - 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct DeliveryTag {
    key: u64,
    /// The sequence number, the group, then two bits of kind.
    fields: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeliveryKind {
    #[default]
    Next = 0,
    /// The first message of a pair. Its number is above every number of the pair's earlier lives.
    First = 1,
    /// Not a message: the sender has forgotten the pair, whose last number this was.
    Close = 2,
}

/// Writes or reads a series of tags. Pairs that send in rounds have equal sequence numbers, so a
/// tag that differs from the previous one only in its key is one 32-bit word, with its low bit set.
/// Any other is three varints, of which the first is even.
#[derive(Clone, Copy, Default)]
pub(crate) struct TagCodec {
    previous_fields: u64,
}

/// That word, or `NONE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct ShortTag([u8; 4]);

impl ShortTag {
    pub const NONE: Self = Self([0; 4]);

    /// Returns the tag of `recipient` after one of `previous` with the same number and kind.
    #[inline(always)]
    pub fn new(recipient: ActorId, previous: ActorId) -> Self {
        let is_short = recipient.group == previous.group && recipient.key < 1 << 31;
        if is_short { Self(((recipient.key as u32) << 1 | 1).to_le_bytes()) } else { Self::NONE }
    }

    #[inline(always)]
    pub fn get_key(self) -> u64 {
        u64::from(u32::from_le_bytes(self.0) >> 1)
    }
}

impl DeliveryTag {
    #[inline(always)]
    pub fn new(recipient: ActorId, sequence: SequenceNumber, kind: DeliveryKind) -> Self {
        let fields = sequence.0 << SEQUENCE_SHIFT | u64::from(recipient.group) << 2 | kind as u64;
        Self { key: recipient.key, fields }
    }

    #[inline(always)]
    pub fn get_recipient(self) -> ActorId {
        ActorId { group: (self.fields >> 2) as u16, key: self.key }
    }

    #[inline(always)]
    pub fn get_sequence(self) -> SequenceNumber {
        SequenceNumber(self.fields >> SEQUENCE_SHIFT)
    }

    /// Returns the one-word form, if the tag has one when it follows `previous`.
    #[inline(always)]
    pub fn shorten_after(self, previous: Self) -> Option<ShortTag> {
        (self.fields == previous.fields && self.key < 1 << 31)
            .then_some(ShortTag(((self.key as u32) << 1 | 1).to_le_bytes()))
    }

    #[inline(always)]
    pub fn get_kind(self) -> DeliveryKind {
        DeliveryKind::from_bits(self.fields)
    }
}

impl DeliveryKind {
    /// Reads the two low bits.
    #[inline(always)]
    pub(crate) fn from_bits(bits: u64) -> Self {
        match bits & 3 {
            0 => Self::Next,
            1 => Self::First,
            _ => Self::Close,
        }
    }
}

impl TagCodec {
    #[inline(always)]
    pub fn write_tag(&mut self, buffer: &mut Vec<u8>, tag: DeliveryTag) {
        if let Some(tag) = tag.shorten_after(DeliveryTag { key: 0, fields: self.previous_fields }) {
            buffer.extend_from_slice(&tag.0);
        } else {
            self.previous_fields = tag.fields;
            let group_and_kind = tag.fields & GROUP_AND_KIND_MASK;
            write_varints(buffer, [group_and_kind << 1, tag.key, tag.get_sequence().0]);
        }
    }

    #[inline(always)]
    pub fn read_tag(&mut self, reader: &mut Reader<'_>) -> Result<DeliveryTag, DecodeError> {
        let key = if reader.peek_byte()? & 1 == 1 {
            u64::from(reader.read_u32()? >> 1)
        } else {
            let group_and_kind = reader.read_varint()? >> 1 & GROUP_AND_KIND_MASK;
            let key = reader.read_varint()?;
            self.previous_fields = reader.read_varint()? << SEQUENCE_SHIFT | group_and_kind;
            key
        };
        Ok(DeliveryTag { key, fields: self.previous_fields })
    }
}
