//! A list of commit positions, in a frame's header or in a journal entry.
//!
//! Each item is three varints: `shard << 1 | is_own`, the epoch and the index. `is_own` says that
//! the sender committed the position itself.

use super::DecodeError;
use super::codec::{Reader, write_varints};
use crate::id::{Epoch, Position, ShardId};

#[inline]
pub(crate) fn write_floor(buffer: &mut Vec<u8>, shard: ShardId, position: Position, is_own: bool) {
    let tag = u64::from(shard.0) << 1 | u64::from(is_own);
    write_varints(buffer, [tag, position.epoch.0, position.index]);
}

#[inline]
pub(crate) fn read_floors(
    bytes: &[u8],
    mut handle_floor: impl FnMut(ShardId, Position, bool),
) -> Result<(), DecodeError> {
    let mut reader = Reader::new(bytes);
    while !reader.is_empty() {
        let tag = reader.read_varint()?;
        let shard = u16::try_from(tag >> 1).map_err(|_| DecodeError("shard out of range"))?;
        let position =
            Position { epoch: Epoch(reader.read_varint()?), index: reader.read_varint()? };
        handle_floor(ShardId(shard), position, tag & 1 == 1);
    }
    Ok(())
}
