//! Divides chunks among their receivers, with one buffer for each holder.

use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{BatchId, ShareHeader};
use crate::format::append_value;
use crate::format::chunk::ChunkIndex;
use crate::id::{NodeId, Position, ShardId};
use crate::placement::Table;

const UNKNOWN_SLOT: u32 = u32::MAX;
const INLINE_SLOT: u32 = u32::MAX - 1;

/// Where a chunk's messages are in their holders' batches.
pub(crate) struct StagedLayout {
    pub batch: BatchId,
    pub position: Position,
    /// The offsets are void once a link has been reset or a lane has a new target.
    pub route_version: u64,
    /// By message. `NOT_STAGED` if it went to the backup only.
    pub offsets: Vec<u32>,
}

impl StagedLayout {
    pub const NOT_STAGED: u32 = u32::MAX;
}

pub(crate) struct ChunkShares {
    /// Each holder's index in the batch, and the share's range in its buffer.
    pub ranges: Vec<(usize, Range<usize>)>,
    pub inline: Bytes,
}

pub(crate) struct BatchBuilder<'a> {
    table: &'a Table,
    /// By destination shard.
    slots: Vec<u32>,
    holder_slots: FxHashMap<NodeId, u32>,
    buffers: Vec<HolderBuffer>,
    buffer_capacity: usize,
}

struct HolderBuffer {
    holder: NodeId,
    bytes: Vec<u8>,
    /// Of the current chunk's share, or 0 if it has none.
    share_start: usize,
}

impl<'a> BatchBuilder<'a> {
    pub fn new(table: &'a Table, total_bytes: usize) -> Self {
        Self {
            table,
            slots: vec![UNKNOWN_SLOT; table.assignments.len()],
            holder_slots: FxHashMap::default(),
            buffers: Vec::new(),
            buffer_capacity: total_bytes / table.members.len() * 5 / 4 + 1024,
        }
    }

    /// Each message of the chunk has one delivery. Also returns each message's offset.
    pub fn add_chunk(
        &mut self,
        header: &ShareHeader,
        (chunk, index): (&[u8], &ChunkIndex),
        can_hold: impl Fn(NodeId) -> bool,
    ) -> (ChunkShares, Vec<u32>) {
        let mut inline = Vec::with_capacity(chunk.len() / self.table.members.len() * 5 / 4);
        let mut offsets = Vec::with_capacity(index.tags.len());
        let starts = index.messages.iter().map(|(start, _)| *start as usize);
        let ends = starts.clone().skip(1).chain([chunk.len()]);
        for ((start, end), tag) in starts.zip(ends).zip(&index.tags) {
            let shard = self.table.shard_map.get_shard(tag.get_recipient());
            let slot = match self.slots[shard.to_index()] {
                UNKNOWN_SLOT => self.assign_slot(shard, &can_hold),
                slot => slot,
            };
            let Some(buffer) = self.buffers.get_mut(slot as usize) else {
                offsets.push(StagedLayout::NOT_STAGED);
                inline.extend_from_slice(&chunk[start..end]);
                continue;
            };
            if buffer.share_start == 0 {
                append_value(&mut buffer.bytes, header);
                buffer.bytes.extend_from_slice(&[0; 4]);
                buffer.share_start = buffer.bytes.len();
            }
            offsets.push(buffer.bytes.len() as u32);
            buffer.bytes.extend_from_slice(&chunk[start..end]);
        }
        let ranges = self.buffers.iter_mut().enumerate().filter_map(|(slot, buffer)| {
            let start = Some(std::mem::take(&mut buffer.share_start)).filter(|start| *start > 0)?;
            let end = buffer.bytes.len();
            buffer.bytes[start - 4..start].copy_from_slice(&((end - start) as u32).to_le_bytes());
            Some((slot, start..end))
        });
        (ChunkShares { ranges: ranges.collect(), inline: inline.into() }, offsets)
    }

    pub fn finish(self) -> Vec<(NodeId, Bytes)> {
        self.buffers.into_iter().map(|buffer| (buffer.holder, buffer.bytes.into())).collect()
    }

    #[cold]
    fn assign_slot(&mut self, shard: ShardId, can_hold: impl Fn(NodeId) -> bool) -> u32 {
        let primary = self.table.assignments[shard.to_index()].get_serving_primary();
        let slot = primary.map_or(INLINE_SLOT, |holder| {
            *self.holder_slots.entry(holder).or_insert_with(|| {
                if !can_hold(holder) {
                    return INLINE_SLOT;
                }
                let bytes = Vec::with_capacity(self.buffer_capacity);
                self.buffers.push(HolderBuffer { holder, bytes, share_start: 0 });
                self.buffers.len() as u32 - 1
            })
        });
        self.slots[shard.to_index()] = slot;
        slot
    }
}
