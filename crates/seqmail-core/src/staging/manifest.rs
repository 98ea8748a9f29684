//! What a backup stores for an outbox chunk whose deliveries are on their receivers' disks.

use bytes::Bytes;

use crate::format::codec::Reader;
use crate::format::{DecodeError, append_value};
use crate::id::{NodeId, Position};

/// No chunk starts like this, because the varint is too large for a group id.
const MARKER: [u8; 4] = [0xff, 0xff, 0xff, 0x7f];

/// The chunk is `inline` followed by the holders' shares. Each pair is in exactly one of them.
pub(crate) struct Manifest {
    /// Of the record that created the chunk.
    pub position: Position,
    pub holders: Vec<NodeId>,
    pub inline: Bytes,
}

impl Manifest {
    pub fn is_manifest(chunk: &[u8]) -> bool {
        chunk.starts_with(&MARKER)
    }

    /// The inline deliveries must follow.
    pub fn encode_header(position: Position, holders: &[NodeId]) -> Bytes {
        let mut header = MARKER.to_vec();
        append_value(&mut header, &(position, holders));
        header.into()
    }

    pub fn decode(chunk: &Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::with_offset(chunk, MARKER.len());
        let (position, holders) = reader.read_value()?;
        Ok(Self { position, holders, inline: chunk.slice(reader.get_offset()..) })
    }
}
