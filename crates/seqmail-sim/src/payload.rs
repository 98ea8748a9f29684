//! Message payloads. Each carries a marker with its id, which can be found in raw disk blocks.

use std::sync::LazyLock;

use memchr::memmem::Finder;
use serde::{Deserialize, Serialize};

/// Identifies one send or multicast of the whole run, whether or not it commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MessageId(pub(crate) u32);

const MAGIC: [u8; 4] = [0xf7, 0x5e, 0xc3, 0x9a];
const MARKER_BYTES: usize = 8;
/// A journal block boundary and a transfer part boundary can each split one marker.
const MARKER_COUNT: usize = 3;

pub(crate) const MIN_PAYLOAD_BYTES: usize = MARKER_COUNT * MARKER_BYTES;

/// Returns the payload of message `id`. `length` is at least `MIN_PAYLOAD_BYTES`.
pub(crate) fn encode_payload(id: MessageId, length: usize) -> Vec<u8> {
    let mut payload = [MAGIC, id.0.to_le_bytes()].concat().repeat(MARKER_COUNT);
    payload.extend((MIN_PAYLOAD_BYTES..length).map(|index| (index as u32 ^ id.0) as u8));
    payload
}

/// Returns the id in the marker at the start of `bytes`.
pub(crate) fn decode_marker(bytes: &[u8]) -> Option<MessageId> {
    let id = bytes.strip_prefix(&MAGIC)?.first_chunk()?;
    Some(MessageId(u32::from_le_bytes(*id)))
}

/// Iterates over the ids of all markers in `bytes`.
pub(crate) fn find_markers(bytes: &[u8]) -> impl Iterator<Item = MessageId> {
    static FINDER: LazyLock<Finder<'static>> = LazyLock::new(|| Finder::new(&MAGIC));
    FINDER.find_iter(bytes).filter_map(|offset| decode_marker(&bytes[offset..]))
}
