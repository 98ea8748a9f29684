//! A shard's durable content, and the updates that change it.
//!
//! A commit record, a standby's delta, a full copy and a checkpoint are all an [`Update`]: a list
//! of operations that applies atomically. Replicas never run handlers.

mod actor_access;
mod actor_copy;
mod clock_offsets;
mod edges;
mod import;
mod operation;
mod pair_counters;
mod pending;
mod record;
mod send_pattern;
mod snapshot;
mod state;
mod steps;
mod timers;
mod transfer;
mod update;

use std::collections::BTreeMap;

use bytes::Bytes;

pub(crate) use actor_access::ActorMut;
pub(crate) use clock_offsets::{ClockSample, TOLERANCE_MICROS};
pub(crate) use edges::EdgeChange;
pub(crate) use import::ImportedChunks;
pub(crate) use pair_counters::Arrival;
pub(crate) use pending::PendingTransfer;
pub(crate) use record::ShardLog;
pub(crate) use snapshot::ShardSnapshot;
pub(crate) use state::SavedState;
pub(crate) use timers::TimerSet;
pub(crate) use transfer::StagedCopy;
pub(crate) use update::{FragmentAssembler, Update};

use self::actor_copy::ActorCopy;
use self::clock_offsets::ClockOffsets;
use self::pair_counters::{InboundPairs, OutboundPairs};
use self::send_pattern::SendPattern;
use crate::format::DecodeError;
use crate::format::chunk::ChunkView;
use crate::id::{ActorId, Position, RecordIndex, SequenceNumber, Slot};

use crate::turn::{EdgeHistory, StepProgress, VoteHistory};

/// About the most that an actor's header, a pair or a timer takes in a full copy.
const ENTRY_BYTES: usize = 24;

#[derive(Default)]
pub(crate) struct ShardImage {
    pub position: Position,
    /// The last known position of recent earlier epochs in this history.
    ancestors: Vec<Position>,
    actors: Vec<ActorImage>,
    clock_offsets: ClockOffsets,
    chunks: BTreeMap<ChunkId, Chunk>,
    outbox_bytes: usize,
    inbox_bytes: usize,
    actor_copies: Vec<ActorCopy>,
    /// The last actor whose step numbers an update has changed. It is volatile.
    last_stepped: Option<Slot>,
    /// The base of the standby's next delta. Large states keep their patches after it.
    standby_index: Option<RecordIndex>,
}

/// A regular delivery reads only the first cache line.
#[derive(Default)]
#[repr(C, align(64))]
pub(crate) struct ActorImage {
    /// Messages handled from each sender.
    pub inbound: InboundPairs,
    pub id: ActorId,
    /// Messages accepted for each recipient.
    pub outbound: OutboundPairs,
    send_pattern: SendPattern,
    /// Message counts over all pairs, reclaimed ones included.
    pub accepted_total: u64,
    pub handled_total: u64,
    /// The highest sequence number of any reclaimed pair. New pairs start above it.
    sequence_floor: SequenceNumber,
    /// The inbound pairs whose votes make a step, sorted by sender.
    pub voters: Vec<u32>,
    /// `None` until a turn of a step actor is recorded.
    step_progress: Option<Box<StepProgress>>,
    vote_history: Option<Box<VoteHistory>>,
    edge_history: Option<Box<EdgeHistory>>,
    pub timers: TimerSet,
    /// `None` until a turn is recorded.
    pub state: Option<SavedState>,
    /// At least the index of the last record that changed the actor.
    modified_index: RecordIndex,
}

/// Orders chunks by the record that created them, which is the order of their sequence numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChunkId {
    pub index: RecordIndex,
    /// 0 for the record's sends; higher for its parked messages.
    pub ordinal: u32,
}

struct Chunk {
    bytes: Bytes,
    modified_index: RecordIndex,
    /// At least the index of the last record that changed the first `prefix_length` bytes.
    prefix_index: RecordIndex,
    prefix_length: usize,
}

impl ActorImage {
    /// Loads what a record of the actor changes, up to the pointer to its state.
    #[inline]
    pub fn prefetch_tables(&self) {
        self.inbound.prefetch_unless_repeating();
        self.send_pattern.prefetch(&self.outbound);
        self.prefetch_state_header();
    }

    /// Like `prefetch_tables`, on a replica.
    #[inline]
    fn prefetch_applied_tables(&self) {
        self.inbound.prefetch_unless_repeating();
        self.outbound.prefetch_unless_repeating();
        self.prefetch_state_header();
    }

    #[inline]
    fn prefetch_state_header(&self) {
        self.timers.prefetch();
        self.state.iter().for_each(SavedState::prefetch_header);
    }

    #[inline]
    pub fn prefetch_state(&self) {
        self.state.iter().for_each(SavedState::prefetch_content);
    }
}

impl ChunkId {
    pub fn is_outbox(self) -> bool {
        self.ordinal == 0
    }
}

impl ShardImage {
    pub fn get_inbox_bytes(&self) -> usize {
        self.inbox_bytes
    }

    /// Returns roughly the size of a full copy. It visits every actor.
    pub fn estimate_copy_bytes(&self) -> usize {
        let get_actor_bytes = |actor: &ActorImage| {
            let (state, patches) = actor.state.as_ref().map(SavedState::get_parts).unzip();
            let pair_count = actor.inbound.get_length() + actor.outbound.get_length();
            state.map_or(0, |state| state.len())
                + patches.map_or(0, <[u8]>::len)
                + ENTRY_BYTES * (1 + pair_count + actor.timers.get_length())
        };
        self.outbox_bytes
            + self.inbox_bytes
            + self.actors.iter().map(get_actor_bytes).sum::<usize>()
    }

    /// Whether the actors' share of `estimate_copy_bytes` and the chunks' are within these limits. It visits
    /// no more actors than fit.
    pub fn is_copy_within(&self, max_actor_bytes: usize, max_chunk_bytes: usize) -> bool {
        let chunk_bytes = self.outbox_bytes + self.inbox_bytes;
        chunk_bytes <= max_chunk_bytes
            && self.actors.len() * ENTRY_BYTES <= max_actor_bytes
            && self.estimate_copy_bytes() - chunk_bytes <= max_actor_bytes
    }

    pub fn find_chunk(&self, id: ChunkId) -> Option<&Bytes> {
        self.chunks.get(&id).map(|chunk| &chunk.bytes)
    }

    /// Iterates over all chunks, in order.
    pub fn iter_chunks(&self) -> impl Iterator<Item = (ChunkId, &Bytes)> {
        self.iter_chunks_from(RecordIndex::default())
    }

    /// Iterates, in order, over the chunks of the records from `first_index` onward.
    pub fn iter_chunks_from(
        &self,
        first_index: RecordIndex,
    ) -> impl Iterator<Item = (ChunkId, &Bytes)> {
        let first = ChunkId { index: first_index, ordinal: 0 };
        self.chunks.range(first..).map(|(id, chunk)| (*id, &chunk.bytes))
    }

    /// Followers store chunks without reading them, so a new primary checks those it inherits.
    pub fn validate_chunks(&self) -> Result<(), DecodeError> {
        self.chunks.values().try_for_each(|chunk| ChunkView::parse(&chunk.bytes)?.validate())
    }

    /// Copies the chunks, so that they stop pinning the buffers that they were decoded from.
    pub fn detach_chunks(&mut self) {
        for chunk in self.chunks.values_mut() {
            chunk.bytes = Bytes::copy_from_slice(&chunk.bytes);
        }
    }

    fn put_chunk(&mut self, id: ChunkId, bytes: Bytes, modified_index: RecordIndex) {
        self.remove_chunk(id);
        *self.get_chunk_total(id) += bytes.len();
        let (prefix_index, prefix_length) = (modified_index, bytes.len());
        self.chunks.insert(id, Chunk { bytes, modified_index, prefix_index, prefix_length });
    }

    /// `bytes` start with `prefix_length` bytes of the existing inbox chunk.
    fn patch_chunk(&mut self, id: ChunkId, bytes: Bytes, prefix_length: usize, index: RecordIndex) {
        let chunk = self.chunks.get_mut(&id).expect("a patched chunk exists");
        self.inbox_bytes = self.inbox_bytes - chunk.bytes.len() + bytes.len();
        (chunk.bytes, chunk.modified_index) = (bytes, index);
        chunk.prefix_length = chunk.prefix_length.min(prefix_length);
    }

    fn remove_chunk(&mut self, id: ChunkId) {
        if let Some(chunk) = self.chunks.remove(&id) {
            *self.get_chunk_total(id) -= chunk.bytes.len();
        }
    }

    fn get_chunk_total(&mut self, id: ChunkId) -> &mut usize {
        if id.is_outbox() { &mut self.outbox_bytes } else { &mut self.inbox_bytes }
    }

    fn advance_position(&mut self, end: Position) {
        /// A replica that is more epochs behind than this gets a full copy.
        const MAX_ANCESTORS: usize = 16;
        if end.epoch != self.position.epoch {
            if self.ancestors.len() == MAX_ANCESTORS {
                self.ancestors.remove(0);
            }
            self.ancestors.push(self.position);
        }
        self.position = end;
    }

    /// Whether `position` is known to be in this history. One process writes each epoch, so equal
    /// positions imply equal histories.
    pub fn has_ancestor(&self, position: Position) -> bool {
        let mut known = self.ancestors.iter().chain([&self.position]);
        known.any(|last| last.epoch == position.epoch && last.index >= position.index)
    }
}

#[cfg(test)]
mod tests;
