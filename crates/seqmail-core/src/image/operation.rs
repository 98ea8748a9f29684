//! The operations of an update: their encoding, and how a replica applies them.

use std::collections::BTreeSet;
use std::mem;
use std::ops::Range;

use bytes::Bytes;

use super::pair_counters::{PairCounters, ReceivedCount};
use super::{ActorImage, ChunkId, ClockOffsets, ShardImage, TimerSet};
use crate::format::codec::{Reader, Writer};
use crate::format::{DecodeError, append_value};
use crate::id::{Position, RecordIndex, SequenceNumber, Slot};

use crate::prefetch::prefetch;
use crate::turn::{SendSource, Timer};

/// A smaller chunk is copied, so that it does not pin the much larger frame that carried it.
const MIN_SHARED_CHUNK_BYTES: usize = 8 << 10;
/// So is a chunk whose update is more than this many times as long, which it would keep in memory.
const MAX_PINNED_RATIO: usize = 4;
const UNKNOWN_PAIR: DecodeError = DecodeError("unknown pair index");

// Each tag up to `STATE`, and each from `STEP_PROGRESS` to `SEND_SOURCE` but `CLOCK_OFFSETS`, is
// followed by the actor's slot.
/// An address, a sequence floor and the two message totals. Creates the actor in the next slot, or
/// empties an existing actor's pair tables.
pub(super) const RESET_ACTOR: u8 = 0;
/// A count, then (peer, counter) pairs.
pub(super) const ADD_INBOUND: u8 = 1;
pub(super) const ADD_OUTBOUND: u8 = 2;
/// A pair index.
pub(super) const REMOVE_INBOUND: u8 = 3;
pub(super) const REMOVE_OUTBOUND: u8 = 4;
/// A pair index and its counter.
pub(super) const SET_INBOUND: u8 = 5;
/// Runs of pair indexes whose counters rise by one.
pub(super) const RECEIPTS: u8 = 6;
pub(super) const SENDS: u8 = 7;
/// The complete list, as `postcard`.
pub(super) const TIMERS: u8 = 8;
pub(super) const VOTERS: u8 = 9;
/// A patch list.
pub(super) const STATE: u8 = 10;
/// An id, then the bytes.
const PUT_CHUNK: u8 = 11;
const REMOVE_CHUNK: u8 = 12;
/// A count, then the ids of the chunks to keep.
const RETAIN_CHUNKS: u8 = 13;
/// A 32-bit length. That many following bytes are whole operations, so a full copy can be applied
/// as it arrives.
pub(super) const GROUP: u8 = 14;
pub(super) const GROUP_HEADER_BYTES: usize = 5;
/// A `StepProgress`, as `postcard`.
pub(super) const STEP_PROGRESS: u8 = 15;
/// A count, then changes: 0 and the id of a timer to cancel, or 1 and a timer to set, as `postcard`.
pub(super) const TIMER_CHANGES: u8 = 16;
/// The shard's `ClockOffsets`, as `postcard`.
const CLOCK_OFFSETS: u8 = 17;
/// A `VoteHistory`, or its `VoteSummary`, as `postcard`.
pub(super) const VOTE_HISTORY: u8 = 18;
pub(super) const VOTE_SUMMARY: u8 = 19;
/// A step, which becomes each current voter's entry in `VoteHistory::voter_ends`.
pub(super) const END_VOTERS: u8 = 20;
/// An `EdgeChange`, as `postcard`.
pub(super) const EDGE_CHANGE: u8 = 21;
/// A `SendSource`, as `postcard`. Only format version 3 has written it.
pub(super) const SEND_SOURCE: u8 = 22;
/// An optional record index, as `postcard`.
pub(super) const STANDBY_INDEX: u8 = 23;
/// An inbox chunk's id, the length of the prefix that it keeps, then the bytes that follow it.
const PATCH_CHUNK: u8 = 24;

#[inline(always)]
pub(super) fn write_tag(buffer: &mut Vec<u8>, tag: u8, slot: Slot) {
    buffer.push(tag);
    buffer.write_varint(slot.0.into());
}

pub(super) fn write_reset_actor(buffer: &mut Vec<u8>, slot: Slot, actor: &ActorImage) {
    write_tag(buffer, RESET_ACTOR, slot);
    buffer.write_actor(actor.id);
    for value in [actor.sequence_floor.0, actor.accepted_total, actor.handled_total] {
        buffer.write_varint(value);
    }
}

/// Writes the pairs from `first_index` onward.
pub(super) fn write_pairs<T: ReceivedCount>(
    buffer: &mut Vec<u8>,
    tag: u8,
    slot: Slot,
    table: &PairCounters<T>,
    first_index: usize,
) {
    write_tag(buffer, tag, slot);
    buffer.write_length(table.get_length() - first_index);
    for index in first_index..table.get_length() {
        buffer.write_actor(table.get_peer(index));
        buffer.write_varint(table.get_last_recorded(index).0);
    }
}

/// Writes each run of consecutive pair indexes as its start plus one, shifted left by a bit that
/// tells whether a length follows. A multicast to an actor's usual neighbors is one run.
pub(super) struct IncrementWriter<'a> {
    buffer: &'a mut Vec<u8>,
    run: Range<u32>,
}

impl<'a> IncrementWriter<'a> {
    #[inline]
    pub fn new(buffer: &'a mut Vec<u8>, tag: u8, slot: Slot) -> Self {
        write_tag(buffer, tag, slot);
        Self { buffer, run: 0..0 }
    }

    #[inline(always)]
    pub fn add_range(&mut self, indexes: Range<u32>) {
        if indexes.start != self.run.end {
            self.write_run();
            self.run.start = indexes.start;
        }
        self.run.end = indexes.end;
    }

    #[inline]
    pub fn finish(mut self) {
        self.write_run();
        self.buffer.push(0);
    }

    #[inline]
    fn write_run(&mut self) {
        let length = self.run.len();
        if length > 0 {
            self.buffer.write_varint((u64::from(self.run.start) + 1) << 1 | u64::from(length > 1));
        }
        if length > 1 {
            self.buffer.write_length(length);
        }
    }
}

pub(super) fn write_value(
    buffer: &mut Vec<u8>,
    tag: u8,
    slot: Slot,
    value: &impl serde::Serialize,
) {
    write_tag(buffer, tag, slot);
    append_value(buffer, value);
}

pub(super) fn write_clock_offsets(buffer: &mut Vec<u8>, offsets: &ClockOffsets) {
    buffer.push(CLOCK_OFFSETS);
    append_value(buffer, offsets);
}

/// The chunk's bytes must follow.
pub(super) fn write_put_chunk(buffer: &mut Vec<u8>, id: ChunkId, length: usize) {
    buffer.push(PUT_CHUNK);
    write_chunk_id(buffer, id);
    buffer.write_length(length);
}

pub(super) fn write_patch_chunk(
    buffer: &mut Vec<u8>,
    id: ChunkId,
    bytes: &[u8],
    prefix_length: usize,
) {
    buffer.push(PATCH_CHUNK);
    write_chunk_id(buffer, id);
    buffer.write_length(prefix_length);
    buffer.write_length(bytes.len() - prefix_length);
    buffer.extend_from_slice(&bytes[prefix_length..]);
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
    buffer.write_varint(id.index.0);
    buffer.write_varint(id.ordinal.into());
}

fn read_chunk_id(reader: &mut Reader<'_>) -> Result<ChunkId, DecodeError> {
    Ok(ChunkId { index: RecordIndex(reader.read_varint()?), ordinal: reader.read_integer()? })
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
        let result = self.apply_operations(end, operations);
        match result {
            Ok(()) => self.advance_position(end),
            Err(_) => *self = Self::default(),
        }
        result
    }

    /// A round of turns runs in slot order, so the next actors are the likely subjects of a record.
    #[inline]
    pub(super) fn prefetch_actors_after(&self, slot: Slot) {
        let find_actor = |distance: usize| self.actors.get(slot.to_index() + distance).into_iter();
        find_actor(3).for_each(prefetch);
        find_actor(2).for_each(ActorImage::prefetch_applied_tables);
        find_actor(1).for_each(ActorImage::prefetch_state);
    }

    pub(super) fn apply_operations(
        &mut self,
        end: Position,
        operations: &Bytes,
    ) -> Result<(), DecodeError> {
        let range = self.get_index_range(end.get_record_index());
        let (mut reader, mut next_slot) = (Reader::new(operations), 0);
        while !reader.is_empty() {
            match reader.read_byte()? {
                tag @ (..=STATE | STEP_PROGRESS | TIMER_CHANGES | VOTE_HISTORY..=SEND_SOURCE) => {
                    let slot = Slot(reader.read_integer()?);
                    if tag == STATE {
                        if mem::replace(&mut next_slot, slot.0.wrapping_add(1)) == slot.0 {
                            self.prefetch_actors_after(slot);
                        } else if let Some(actor) = self.actors.get(slot.to_index()) {
                            actor.prefetch_state();
                            actor.prefetch_applied_tables();
                        }
                    } else if tag == STEP_PROGRESS {
                        self.last_stepped = Some(slot);
                    } else if tag == RESET_ACTOR && slot.to_index() == self.actors.len() {
                        self.actors.push(ActorImage::default());
                    }
                    let actor =
                        self.actors.get_mut(slot.to_index()).ok_or(DecodeError("unknown slot"))?;
                    actor.modified_index = range.end_index;
                    match tag {
                        STATE => {
                            actor.state.get_or_insert_default().patch(range, slot.0, &mut reader)?
                        }
                        _ => actor.apply_operation(tag, &mut reader)?,
                    }
                }
                PUT_CHUNK => {
                    let id = read_chunk_id(&mut reader)?;
                    let bytes = reader.read_bytes()?;
                    let min_bytes = MIN_SHARED_CHUNK_BYTES.max(operations.len() / MAX_PINNED_RATIO);
                    let bytes = if id.is_outbox() && bytes.len() >= min_bytes {
                        operations.slice_ref(bytes)
                    } else {
                        Bytes::copy_from_slice(bytes)
                    };
                    self.put_chunk(id, bytes, range.end_index);
                }
                PATCH_CHUNK => {
                    let (id, prefix_length) = (read_chunk_id(&mut reader)?, reader.read_integer()?);
                    let prefix = (self.find_chunk(id).filter(|_| !id.is_outbox()))
                        .and_then(|bytes| bytes.get(..prefix_length))
                        .ok_or(DecodeError("a patch needs a longer inbox chunk"))?;
                    let bytes = [prefix, reader.read_bytes()?].concat().into();
                    self.patch_chunk(id, bytes, prefix_length, range.end_index);
                }
                REMOVE_CHUNK => self.remove_chunk(read_chunk_id(&mut reader)?),
                RETAIN_CHUNKS => {
                    let mut removed: BTreeSet<_> = self.chunks.keys().copied().collect();
                    for _ in 0..reader.read_varint()? {
                        removed.remove(&read_chunk_id(&mut reader)?);
                    }
                    removed.into_iter().for_each(|id| self.remove_chunk(id));
                }
                CLOCK_OFFSETS => self.clock_offsets = reader.read_value()?,
                STANDBY_INDEX => {
                    self.standby_index = reader.read_value::<Option<u64>>()?.map(RecordIndex)
                }
                GROUP => drop(reader.read_u32()?),
                _ => return Err(DecodeError("unknown operation")),
            }
        }
        Ok(())
    }
}

impl ActorImage {
    #[inline]
    fn apply_operation(&mut self, tag: u8, reader: &mut Reader<'_>) -> Result<(), DecodeError> {
        match tag {
            RESET_ACTOR => {
                (self.id, self.sequence_floor) =
                    (reader.read_actor()?, SequenceNumber(reader.read_varint()?));
                (self.accepted_total, self.handled_total) =
                    (reader.read_varint()?, reader.read_varint()?);
                self.inbound.clear();
                self.outbound.clear();
                self.voters.clear();
            }
            ADD_INBOUND => add_pairs(&mut self.inbound, reader)?,
            ADD_OUTBOUND => add_pairs(&mut self.outbound, reader)?,
            REMOVE_INBOUND => {
                let index = read_pair_index(&self.inbound, reader)?;
                if self.find_voter_rank(index).is_some() {
                    return Err(DecodeError("a step actor keeps its voters' pairs"));
                }
                self.remove_sender(index);
            }
            REMOVE_OUTBOUND => self.remove_recipient(read_pair_index(&self.outbound, reader)?),
            SET_INBOUND => {
                let index = read_pair_index(&self.inbound, reader)?;
                self.inbound.restart_pair(index, SequenceNumber(reader.read_varint()?));
            }
            RECEIPTS => apply_increments(&mut self.inbound, &mut self.handled_total, reader)?,
            SENDS => apply_increments(&mut self.outbound, &mut self.accepted_total, reader)?,
            STEP_PROGRESS => **self.step_progress.get_or_insert_default() = reader.read_value()?,
            VOTE_HISTORY => self.vote_history = Some(Box::new(reader.read_value()?)),
            VOTE_SUMMARY => {
                self.vote_history.get_or_insert_default().summary = reader.read_value()?
            }
            SEND_SOURCE => {
                let entry: SendSource = reader.read_value()?;
                entry.insert_into(&mut self.vote_history.get_or_insert_default().send_sources);
            }
            END_VOTERS => self.end_voters(reader.read_value()?),
            EDGE_CHANGE => self.apply_edge_change(reader.read_value()?),
            TIMERS => {
                self.timers = TimerSet::default();
                for _ in 0..reader.read_varint()? {
                    let timer: Timer = reader.read_value()?;
                    self.timers.replace_timer(timer.id, Some(timer));
                }
            }
            TIMER_CHANGES => {
                for _ in 0..reader.read_varint()? {
                    let (id, timer) = match reader.read_byte()? {
                        0 => (reader.read_integer()?, None),
                        _ => reader.read_value().map(|timer: Timer| (timer.id, Some(timer)))?,
                    };
                    self.timers.replace_timer(id, timer);
                }
            }
            _ => {
                self.voters.clear();
                for _ in 0..reader.read_varint()? {
                    self.voters.push(read_pair_index(&self.inbound, reader)? as u32);
                }
                let voters = self.voters.iter().map(|index| self.inbound.get_peer(*index as usize));
                if !voters.is_sorted_by(|left, right| left < right) {
                    return Err(DecodeError("an actor's voters are not sorted and distinct"));
                }
            }
        }
        Ok(())
    }
}

fn read_pair_index<T: ReceivedCount>(
    table: &PairCounters<T>,
    reader: &mut Reader<'_>,
) -> Result<usize, DecodeError> {
    Some(reader.read_integer()?).filter(|index| *index < table.get_length()).ok_or(UNKNOWN_PAIR)
}

fn add_pairs<T: ReceivedCount>(
    table: &mut PairCounters<T>,
    reader: &mut Reader<'_>,
) -> Result<(), DecodeError> {
    let count: usize = reader.read_integer()?;
    // Each pair takes at least 3 bytes.
    table.reserve_pairs(count.min(reader.get_remainder().len() / 3));
    for _ in 0..count {
        table.push_unindexed(reader.read_actor()?, SequenceNumber(reader.read_varint()?));
    }
    Ok(())
}

#[inline]
fn apply_increments<T: ReceivedCount>(
    table: &mut PairCounters<T>,
    total: &mut u64,
    reader: &mut Reader<'_>,
) -> Result<(), DecodeError> {
    loop {
        let code: usize = reader.read_integer()?;
        let Some(start) = (code >> 1).checked_sub(1) else { return Ok(()) };
        let end = start.saturating_add(if code & 1 == 0 { 1 } else { reader.read_integer()? });
        if end > table.get_length() {
            return Err(UNKNOWN_PAIR);
        }
        *total = total.wrapping_add((end - start) as u64);
        table.increment_range(start..end);
    }
}
