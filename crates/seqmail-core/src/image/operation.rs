//! The operations of an update: their encoding, and how a replica applies them.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;

use super::patch::apply_patches;
use super::{ActorImage, ChunkId, ShardImage, Slot};
use crate::format::chunk::{read_delivery, write_delivery};
use crate::format::codec::{Reader, Writer};
use crate::format::{DecodeError, append_value};
use crate::id::{ActorId, Position};
use crate::pair::{PairCounter, PairTable};
use crate::turn::Timer;

/// A smaller chunk is copied, so that it does not pin the much larger frame that carried it.
const MIN_SHARED_CHUNK_BYTES: usize = 8 << 10;

// Each tag up to `STATE` is followed by the actor's slot.
/// An address. Creates the actor in the next slot, or empties an existing actor's pair tables.
const RESET_ACTOR: u8 = 0;
/// A count, then (peer, counter) pairs.
pub(super) const ADD_INBOUND: u8 = 1;
pub(super) const ADD_OUTBOUND: u8 = 2;
/// Runs of pair indexes whose counters rise by one.
pub(super) const RECEIPTS: u8 = 3;
pub(super) const SENDS: u8 = 4;
/// The complete list of timers.
const TIMERS: u8 = 5;
/// The new length, then patches.
pub(super) const STATE: u8 = 6;
/// An id, then the bytes.
const PUT_CHUNK: u8 = 7;
const REMOVE_CHUNK: u8 = 8;
/// A count, then the ids of the chunks to keep.
const RETAIN_CHUNKS: u8 = 9;

#[inline(always)]
pub(super) fn write_tag(buffer: &mut Vec<u8>, tag: u8, slot: Slot) {
    buffer.push(tag);
    buffer.write_varint(slot.into());
}

pub(super) fn write_reset_actor(buffer: &mut Vec<u8>, slot: Slot, id: ActorId) {
    write_tag(buffer, RESET_ACTOR, slot);
    buffer.write_actor(id);
}

pub(super) fn write_pairs(buffer: &mut Vec<u8>, tag: u8, slot: Slot, counters: &[PairCounter]) {
    write_tag(buffer, tag, slot);
    buffer.write_length(counters.len());
    for counter in counters {
        write_delivery(buffer, counter.get_peer(), counter.get_count());
    }
}

/// Writes each run of consecutive indexes as its start plus one, shifted left by a bit that tells
/// whether a length follows. A multicast to an actor's usual neighbors is one run.
#[inline]
pub(super) fn write_increments(buffer: &mut Vec<u8>, tag: u8, slot: Slot, indexes: &[u32]) {
    write_tag(buffer, tag, slot);
    for run in indexes.chunk_by(|left, right| left + 1 == *right) {
        buffer.write_varint((u64::from(run[0]) + 1) << 1 | u64::from(run.len() > 1));
        if run.len() > 1 {
            buffer.write_length(run.len());
        }
    }
    buffer.push(0);
}

pub(super) fn write_timers(buffer: &mut Vec<u8>, slot: Slot, timers: &[Timer]) {
    write_tag(buffer, TIMERS, slot);
    append_value(buffer, &timers);
}

/// The chunk's bytes must follow.
pub(super) fn write_put_chunk(buffer: &mut Vec<u8>, id: ChunkId, length: usize) {
    buffer.push(PUT_CHUNK);
    write_chunk_id(buffer, id);
    buffer.write_length(length);
}

pub(super) fn write_remove_chunk(buffer: &mut Vec<u8>, id: ChunkId) {
    buffer.push(REMOVE_CHUNK);
    write_chunk_id(buffer, id);
}

pub(super) fn write_retain_chunks(
    buffer: &mut Vec<u8>,
    ids: impl ExactSizeIterator<Item = ChunkId>,
) {
    buffer.push(RETAIN_CHUNKS);
    buffer.write_length(ids.len());
    ids.for_each(|id| write_chunk_id(buffer, id));
}

fn write_chunk_id(buffer: &mut Vec<u8>, id: ChunkId) {
    buffer.write_varint(id.index);
    buffer.write_varint(id.ordinal.into());
}

fn read_chunk_id(reader: &mut Reader<'_>) -> Result<ChunkId, DecodeError> {
    Ok(ChunkId { index: reader.read_varint()?, ordinal: reader.read_integer()? })
}

impl ShardImage {
    pub fn is_base(&self, base: Option<Position>) -> bool {
        base.is_none_or(|base| base == self.position)
    }

    /// Applies an update for which `is_base` holds. An error leaves the image empty, never partly
    /// updated, and an empty image is never promoted.
    pub fn apply_update(
        &mut self,
        base: Option<Position>,
        end: Position,
        operations: &Bytes,
    ) -> Result<(), DecodeError> {
        assert!(self.is_base(base), "update base {base:?} is not position {:?}", self.position);
        if base.is_none() {
            *self = Self::default();
        }
        let result = self.apply_operations(end.index, operations);
        match result {
            Ok(()) => self.advance_position(end),
            Err(_) => *self = Self::default(),
        }
        result
    }

    fn apply_operations(&mut self, index: u64, operations: &Bytes) -> Result<(), DecodeError> {
        let mut reader = Reader::new(operations);
        while !reader.is_empty() {
            match reader.read_byte()? {
                tag @ ..=STATE => {
                    let slot: usize = reader.read_integer()?;
                    if tag == RESET_ACTOR && slot == self.actors.len() {
                        self.actors.push(ActorImage::default());
                    }
                    let actor = self.actors.get_mut(slot).ok_or(DecodeError("unknown slot"))?;
                    actor.modified_index = index;
                    actor.apply_operation(tag, &mut reader)?;
                }
                PUT_CHUNK => {
                    let id = read_chunk_id(&mut reader)?;
                    let bytes = reader.read_bytes()?;
                    let bytes = if id.is_outbox() && bytes.len() >= MIN_SHARED_CHUNK_BYTES {
                        operations.slice_ref(bytes)
                    } else {
                        Bytes::copy_from_slice(bytes)
                    };
                    self.put_chunk(id, bytes, index);
                }
                REMOVE_CHUNK => self.remove_chunk(read_chunk_id(&mut reader)?),
                RETAIN_CHUNKS => {
                    let mut removed: BTreeSet<_> = self.chunks.keys().copied().collect();
                    for _ in 0..reader.read_varint()? {
                        removed.remove(&read_chunk_id(&mut reader)?);
                    }
                    removed.into_iter().for_each(|id| self.remove_chunk(id));
                }
                _ => return Err(DecodeError("unknown operation")),
            }
        }
        Ok(())
    }
}

impl ActorImage {
    #[inline]
    pub(super) fn apply_operation(
        &mut self,
        tag: u8,
        reader: &mut Reader<'_>,
    ) -> Result<(), DecodeError> {
        match tag {
            RESET_ACTOR => {
                self.id = reader.read_actor()?;
                self.inbound.clear();
                self.outbound.clear();
            }
            ADD_INBOUND => add_pairs(&mut self.inbound, reader)?,
            ADD_OUTBOUND => add_pairs(&mut self.outbound, reader)?,
            RECEIPTS => apply_increments(self.inbound.get_counters_mut(), reader)?,
            SENDS => apply_increments(self.outbound.get_counters_mut(), reader)?,
            TIMERS => {
                self.timers.clear();
                for _ in 0..reader.read_varint()? {
                    self.timers.push(reader.read_value()?);
                }
            }
            _ => apply_patches(Arc::make_mut(self.state.get_or_insert_default()), reader)?,
        }
        Ok(())
    }
}

fn add_pairs(table: &mut PairTable, reader: &mut Reader<'_>) -> Result<(), DecodeError> {
    for _ in 0..reader.read_varint()? {
        table.push(read_delivery(reader)?);
    }
    Ok(())
}

#[inline]
fn apply_increments(
    counters: &mut [PairCounter],
    reader: &mut Reader<'_>,
) -> Result<(), DecodeError> {
    loop {
        let code: usize = reader.read_integer()?;
        let Some(start) = (code >> 1).checked_sub(1) else { return Ok(()) };
        let length = if code & 1 == 0 { 1 } else { reader.read_integer()? };
        let run = counters.get_mut(start..).and_then(|tail| tail.get_mut(..length));
        for counter in run.ok_or(DecodeError("unknown pair index"))? {
            counter.increment();
        }
    }
}
