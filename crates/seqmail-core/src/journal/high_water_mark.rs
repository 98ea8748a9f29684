//! The number of the last durable batch, for a file outside the segments.
//!
//! The segments alone cannot show that their last batches are gone. A mark is written only after its
//! batch is durable, so one that is old, torn or absent accuses no intact journal.

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi;

use super::batch::Header;
use super::scan::{list_headers, read_batch};
use super::{Damage, JournalError};
use crate::format::READABLE_FORMAT_VERSIONS;
use crate::id::NodeId;

const CHECKSUM_OFFSET: usize = 20;
pub const HIGH_WATER_MARK_BYTES: usize = CHECKSUM_OFFSET + 4;

/// Reports damage if `files` have lost the batch that `mark` names. Recovery checks the batches
/// before the newest one. `mark` is the content of the mark's file, and is ignored if it is invalid.
pub fn check_high_water_mark(
    node_id: NodeId,
    files: &[Bytes],
    mark: &[u8],
) -> Result<(), JournalError> {
    let Some(last_number) = decode_mark(node_id, mark) else { return Ok(()) };
    let headers = list_headers(node_id, files)?;
    let first_number = headers.last().map_or(0, |newest| newest.number + 1);
    if first_number <= last_number {
        return Err(Damage::LostBatches { first_number, last_number }.into());
    }
    // Recovery would take a corrupt newest batch for a torn write.
    if first_number - 1 == last_number {
        read_batch(&headers, files, last_number)?;
    }
    Ok(())
}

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

fn decode_mark(node_id: NodeId, mark: &[u8]) -> Option<u64> {
    let (mut fields, mut checksum) = mark.get(..HIGH_WATER_MARK_BYTES)?.split_at(CHECKSUM_OFFSET);
    let is_valid = checksum.get_u32_le() == crc32_iscsi(fields)
        && READABLE_FORMAT_VERSIONS.contains(&fields.get_u32_le())
        && fields.get_u64_le() == node_id.0;
    is_valid.then(|| fields.get_u64_le())
}
