//! The encoding of one message: an address, then the payload with its length.
//!
//! Turn outputs, journal chunks, data frames and client batches share it, so a message is encoded
//! once and then only copied.

use super::DecodeError;
use super::codec::{Reader, write_varints};
use crate::id::ActorId;

/// What a delivery is charged against windows and queue limits, beyond its payload.
pub const DELIVERY_OVERHEAD_BYTES: usize = 32;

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
        write_varints(buffer, [actor.group.into(), actor.key, payload_length as u64]);
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self { actor: reader.read_actor()?, payload: reader.read_bytes()? })
    }

    /// Reads a message that was validated when it entered the node.
    #[inline(always)]
    pub(crate) fn read_validated(bytes: &'a [u8], offset: u32) -> Self {
        Self::read(&mut Reader::with_offset(bytes, offset as usize))
            .expect("a stored message offset refers to a validated message")
    }

    /// Returns the bytes charged for one delivery of this message.
    #[inline(always)]
    pub fn get_cost(&self) -> usize {
        self.payload.len() + DELIVERY_OVERHEAD_BYTES
    }
}
