//! The number of the last durable batch, for a file outside the segments.
//!
//! The segments alone cannot show that their last batches are gone. A mark is written only after its
//! batch is durable, so one that is old, torn or absent accuses no intact journal.

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi;

use super::batch::Header;
use crate::format::READABLE_FORMAT_VERSIONS;
use crate::id::NodeId;

const CHECKSUM_OFFSET: usize = 20;
pub const HIGH_WATER_MARK_BYTES: usize = CHECKSUM_OFFSET + 4;

pub(super) fn encode_mark(header: &Header) -> [u8; HIGH_WATER_MARK_BYTES] {
    let mut mark = [0; HIGH_WATER_MARK_BYTES];
    let (covered, mut checksum) = mark.split_at_mut(CHECKSUM_OFFSET);
    let mut fields = &mut *covered;
    fields.put_u32_le(header.version);
    fields.put_u64_le(header.node_id.0);
    fields.put_u64_le(header.number);
    checksum.put_u32_le(crc32_iscsi(covered));
    mark
}

pub(super) fn decode_mark(node_id: NodeId, mark: &[u8]) -> Option<u64> {
    let (mut fields, mut checksum) = mark.get(..HIGH_WATER_MARK_BYTES)?.split_at(CHECKSUM_OFFSET);
    let is_valid = checksum.get_u32_le() == crc32_iscsi(fields)
        && READABLE_FORMAT_VERSIONS.contains(&fields.get_u32_le())
        && fields.get_u64_le() == node_id.0;
    is_valid.then(|| fields.get_u64_le())
}
