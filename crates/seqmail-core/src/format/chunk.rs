//! A chunk: the stored form of outgoing or parked messages.
//!
//! Each item is a message, a delivery count, and that many (recipient, sequence number) pairs. A
//! multicast payload is therefore stored once.

use super::DecodeError;
use super::codec::{Reader, Writer};
use super::message::Message;
use crate::id::ActorId;
use crate::pair::PairCounter;

/// Starts an item. Exactly `delivery_count` calls of [`write_delivery`] must follow.
#[inline(always)]
pub(crate) fn write_item(chunk: &mut Vec<u8>, encoded_message: &[u8], delivery_count: usize) {
    chunk.extend_from_slice(encoded_message);
    chunk.write_length(delivery_count);
}

#[inline(always)]
pub(crate) fn write_delivery(buffer: &mut Vec<u8>, recipient: ActorId, sequence: u64) {
    buffer.write_actor(recipient);
    buffer.write_varint(sequence);
}

/// Returns the recipient and the sequence number.
#[inline(always)]
pub(crate) fn read_delivery(reader: &mut Reader<'_>) -> Result<PairCounter, DecodeError> {
    Ok(PairCounter::new(reader.read_actor()?, reader.read_varint()?))
}

pub(crate) struct Item<'a> {
    pub message: Message<'a>,
    /// The range of the encoded message in the chunk.
    pub start: usize,
    pub end: usize,
    pub delivery_count: usize,
}

/// Reads the start of an item. Exactly `delivery_count` calls of [`read_delivery`] must follow.
#[inline(always)]
pub(crate) fn read_item<'a>(reader: &mut Reader<'a>) -> Result<Item<'a>, DecodeError> {
    let start = reader.get_offset();
    let message = Message::read(reader)?;
    Ok(Item { message, start, end: reader.get_offset(), delivery_count: reader.read_integer()? })
}

/// Checks a chunk that a primary inherits. Followers store chunks without reading them.
pub(crate) fn validate_chunk(chunk: &[u8]) -> Result<(), DecodeError> {
    let mut reader = Reader::new(chunk);
    while !reader.is_empty() {
        for _ in 0..read_item(&mut reader)?.delivery_count {
            read_delivery(&mut reader)?;
        }
    }
    Ok(())
}
