//! A chunk: the stored form of outgoing or parked messages.
//!
//! Each item is a message, a count, and that many delivery tags. A multicast payload is therefore
//! stored once.

use super::DecodeError;
use super::codec::{Reader, Writer};
use super::message::Message;
use crate::id::ActorId;
use crate::staging::StagedLayout;

/// A delivery's recipient, sequence number and kind, in 16 bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct DeliveryTag {
    key: u64,
    /// The sequence number, the group, then two bits of kind.
    fields: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DeliveryKind {
    Next = 0,
    /// The first message of a pair. Its number is above every number of the pair's earlier lives.
    First = 1,
    /// Not a message: the sender has forgotten the pair, whose last number this was.
    Close = 2,
}

pub(crate) struct Item<'a> {
    pub message: Message<'a>,
    /// The range of the encoded message in the chunk.
    pub start: usize,
    pub end: usize,
    pub delivery_count: usize,
}

impl DeliveryTag {
    const SEQUENCE_SHIFT: u32 = 18;
    const GROUP_AND_KIND_MASK: u64 = (1 << Self::SEQUENCE_SHIFT) - 1;

    #[inline(always)]
    pub fn new(recipient: ActorId, sequence: u64, kind: DeliveryKind) -> Self {
        let fields =
            sequence << Self::SEQUENCE_SHIFT | u64::from(recipient.group) << 2 | kind as u64;
        Self { key: recipient.key, fields }
    }

    #[inline(always)]
    pub fn get_recipient(self) -> ActorId {
        ActorId { group: (self.fields >> 2) as u16, key: self.key }
    }

    #[inline(always)]
    pub fn get_sequence(self) -> u64 {
        self.fields >> Self::SEQUENCE_SHIFT
    }

    #[inline(always)]
    pub fn get_kind(self) -> DeliveryKind {
        match self.fields & 3 {
            0 => DeliveryKind::Next,
            1 => DeliveryKind::First,
            _ => DeliveryKind::Close,
        }
    }

    /// Writes three varints: the group with the kind, the key and the sequence number.
    #[inline(always)]
    pub fn write(self, buffer: &mut Vec<u8>) {
        buffer.write_varint(self.fields & Self::GROUP_AND_KIND_MASK);
        buffer.write_varint(self.key);
        buffer.write_varint(self.get_sequence());
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let group_and_kind = reader.read_varint()? & Self::GROUP_AND_KIND_MASK;
        let key = reader.read_varint()?;
        Ok(Self { key, fields: reader.read_varint()? << Self::SEQUENCE_SHIFT | group_and_kind })
    }
}

/// A chunk's content in decoded form, which the outbox routes without reading the chunk.
#[derive(Default)]
pub(crate) struct ChunkIndex {
    /// The start and end of each encoded message.
    pub messages: Vec<(u32, u32)>,
    /// The number of deliveries of each message.
    pub delivery_counts: Vec<u32>,
    pub tags: Vec<DeliveryTag>,
    pub staged: Option<StagedLayout>,
}

/// Builds a chunk and its index together.
#[derive(Default)]
pub(crate) struct ChunkWriter {
    pub bytes: Vec<u8>,
    pub index: ChunkIndex,
}

impl ChunkWriter {
    /// Exactly `delivery_count` calls of `write_tag` must follow.
    #[inline(always)]
    pub fn write_item(&mut self, encoded_message: &[u8], delivery_count: usize) {
        let start = self.bytes.len() as u32;
        self.index.messages.push((start, start + encoded_message.len() as u32));
        self.index.delivery_counts.push(delivery_count as u32);
        self.bytes.extend_from_slice(encoded_message);
        self.bytes.write_length(delivery_count);
    }

    #[inline(always)]
    pub fn write_tag(&mut self, tag: DeliveryTag) {
        self.index.tags.push(tag);
        tag.write(&mut self.bytes);
    }
}

impl ChunkIndex {
    /// Indexes a chunk that a primary has inherited and checked.
    pub fn read(chunk: &[u8]) -> Self {
        let mut index = Self::default();
        visit_valid_deliveries(chunk, |item, tag| {
            let range = (item.start as u32, item.end as u32);
            if index.messages.last() != Some(&range) {
                index.messages.push(range);
                index.delivery_counts.push(item.delivery_count as u32);
            }
            index.tags.push(tag);
        });
        index
    }
}

/// Appends an item with one delivery to a chunk that needs no index.
pub(crate) fn write_delivery(chunk: &mut Vec<u8>, message: Message<'_>, tag: DeliveryTag) {
    message.write(chunk);
    chunk.write_length(1);
    tag.write(chunk);
}

/// Calls `visit` with each delivery of the chunk, in order.
#[inline(always)]
pub(crate) fn visit_deliveries<'a>(
    chunk: &'a [u8],
    mut visit: impl FnMut(&Item<'a>, DeliveryTag),
) -> Result<(), DecodeError> {
    let mut reader = Reader::new(chunk);
    while !reader.is_empty() {
        let start = reader.get_offset();
        let message = Message::read(&mut reader)?;
        let item = Item {
            message,
            start,
            end: reader.get_offset(),
            delivery_count: reader.read_integer()?,
        };
        for _ in 0..item.delivery_count {
            visit(&item, DeliveryTag::read(&mut reader)?);
        }
    }
    Ok(())
}

/// The same for a chunk that the primary wrote itself or checked at its takeover.
#[inline(always)]
pub(crate) fn visit_valid_deliveries<'a>(
    chunk: &'a [u8],
    visit: impl FnMut(&Item<'a>, DeliveryTag),
) {
    visit_deliveries(chunk, visit).expect("a primary's chunks are valid");
}
