//! The encoding of one message: an address, then the payload with its length.
//!
//! Turn outputs, journal chunks, data frames and client batches share it, so a message is encoded
//! once and then only copied. The header is one 64-bit word, because it is decoded twice for each
//! delivery: a flag, 15 bits of length, the group, and 32 bits of key. With the flag set, the length
//! takes the key's bits, and the key follows in a second word.

use super::DecodeError;
use super::codec::Reader;
use crate::id::ActorId;

/// What a delivery is charged against windows and queue limits, beyond its payload.
pub const DELIVERY_OVERHEAD_BYTES: usize = 32;
const LONG_HEADER_FLAG: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message<'a> {
    /// The sender; in a client's send batch, the recipient.
    pub actor: ActorId,
    pub payload: &'a [u8],
}

impl<'a> Message<'a> {
    #[inline(always)]
    pub fn write(&self, buffer: &mut Vec<u8>) {
        Self::write_header(buffer, self.actor, self.payload.len());
        buffer.extend_from_slice(self.payload);
    }

    /// The payload must follow.
    #[inline(always)]
    pub(crate) fn write_header(buffer: &mut Vec<u8>, actor: ActorId, payload_length: usize) {
        let (group, length) = (u64::from(actor.group) << 16, payload_length as u64);
        if actor.key < 1 << 32 && length < 1 << 15 {
            buffer.extend_from_slice(&(actor.key << 32 | group | length << 1).to_le_bytes());
        } else {
            let words = [length << 32 | group | LONG_HEADER_FLAG, actor.key];
            buffer.extend_from_slice(words.map(u64::to_le_bytes).as_flattened());
        }
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let word = reader.read_u64()?;
        let (key, length) = match word & LONG_HEADER_FLAG {
            0 => (word >> 32, usize::from(word as u16 >> 1)),
            _ => (reader.read_u64()?, (word >> 32) as usize),
        };
        let actor = ActorId { group: (word >> 16) as u16, key };
        Ok(Self { actor, payload: reader.read_exact(length)? })
    }

    /// Reads a message that was validated when it entered the node.
    #[inline(always)]
    pub(crate) fn read_validated(bytes: &'a [u8], offset: u32) -> Self {
        Self::read(&mut Reader::new(&bytes[offset as usize..]))
            .expect("a stored message offset refers to a validated message")
    }

    /// Returns the bytes charged for one delivery of this message.
    #[inline(always)]
    pub fn get_cost(&self) -> usize {
        self.payload.len() + DELIVERY_OVERHEAD_BYTES
    }
}
