//! The outbox chunks that lanes refer to. A chunk is released when its last delivery is.

use std::collections::{BTreeMap, BTreeSet};
use std::hint::select_unpredictable;
use std::time::Duration;

use bytes::Bytes;
use slab::Slab;

use super::ChunkChange;
use crate::format::chunk::ChunkWriter;
use crate::format::message::{DELIVERY_OVERHEAD_BYTES, Message};
use crate::format::tag::DeliveryTag;
use crate::id::{ActorId, ShardId};
use crate::image::ChunkId;
use crate::time::Instant;

pub(super) type ChunkKey = u32;

/// One message for one recipient, in expanded form.
#[derive(Clone, Copy)]
pub(super) struct Delivery {
    pub tag: DeliveryTag,
    pub chunk: ChunkKey,
    /// The offset of the encoded message in its chunk.
    pub start: u32,
    /// Its length, and `SHARED_FLAG`.
    length: u32,
    /// Its number among the messages that the chunk had when it committed.
    pub message: u32,
}

impl Delivery {
    /// The previous delivery of the lane has the same message, and is charged for its bytes. A
    /// section carries its own copy of each message, so its first delivery never has this flag.
    const SHARED_FLAG: u32 = 1 << 31;

    #[inline(always)]
    pub fn with_shared_flag(self, is_shared: bool) -> Self {
        Self { length: self.get_length() | if is_shared { Self::SHARED_FLAG } else { 0 }, ..self }
    }

    /// Returns the delivery as it is queued behind `previous`.
    pub fn with_predecessor(self, previous: Option<&Self>) -> Self {
        let get_message = |delivery: &Self| (delivery.chunk, delivery.start);
        self.with_shared_flag(previous.map(get_message) == Some(get_message(&self)))
    }

    #[inline(always)]
    pub fn is_shared(&self) -> bool {
        self.length & Self::SHARED_FLAG != 0
    }

    #[inline(always)]
    pub fn get_length(&self) -> u32 {
        self.length & !Self::SHARED_FLAG
    }

    /// Returns what the delivery is charged against its lane's window and queue limit.
    #[inline(always)]
    pub fn get_cost(&self) -> usize {
        DELIVERY_OVERHEAD_BYTES + select_unpredictable(self.is_shared(), 0, self.length as usize)
    }
}

#[derive(Default)]
pub(super) struct ChunkSet {
    chunks: Slab<Chunk>,
    pub changes: Vec<ChunkChange>,
}

struct Chunk {
    source: ShardId,
    id: ChunkId,
    bytes: Bytes,
    /// The offset of each message and of the last one's end, until the chunk is compacted.
    message_offsets: Vec<u32>,
    /// For each message, `DataMessageWriter`'s count when it last took it from an expanded delivery.
    message_positions: Vec<u64>,
    delivery_count: usize,
    unacked_count: usize,
    written_at: Instant,
}

impl Chunk {
    fn is_sparse(&self) -> bool {
        self.unacked_count * 4 <= self.delivery_count
    }
}

impl ChunkSet {
    pub fn get_source(&self, key: ChunkKey) -> ShardId {
        self.chunks[key as usize].source
    }

    #[inline]
    pub fn get_message_offsets(&self, key: ChunkKey) -> &[u32] {
        &self.chunks[key as usize].message_offsets
    }

    /// The chunk must not have been compacted.
    #[inline]
    pub fn build_delivery(&self, chunk: ChunkKey, tag: DeliveryTag, message: u32) -> Delivery {
        let offsets = self.get_message_offsets(chunk);
        let (start, end) = (offsets[message as usize], offsets[message as usize + 1]);
        Delivery { tag, chunk, start, length: end - start, message }
    }

    pub fn get_sender(&self, delivery: &Delivery) -> ActorId {
        Message::read_validated(self.get_bytes(delivery.chunk), delivery.start).actor
    }

    #[inline]
    pub fn get_bytes(&self, key: ChunkKey) -> &Bytes {
        &self.chunks[key as usize].bytes
    }

    #[inline]
    pub fn get_message_positions(&mut self, key: ChunkKey) -> &mut [u64] {
        let Chunk { message_offsets, message_positions, .. } = &mut self.chunks[key as usize];
        if message_positions.is_empty() {
            message_positions.resize(message_offsets.len(), 0);
        }
        message_positions
    }

    /// Returns the chunk's source, its length and the number of its unacknowledged deliveries.
    pub fn get_usage(&self, key: ChunkKey) -> (ShardId, usize, usize) {
        let chunk = &self.chunks[key as usize];
        (chunk.source, chunk.bytes.len(), chunk.unacked_count)
    }

    /// Bounds the cost of visiting every chunk.
    pub fn get_capacity(&self) -> usize {
        self.chunks.capacity()
    }

    /// Returns the length of the chunks of the source that has most.
    pub fn get_max_source_bytes(&self) -> usize {
        self.sum_source_bytes().into_values().max().unwrap_or(0)
    }

    fn sum_source_bytes(&self) -> BTreeMap<ShardId, usize> {
        let mut totals = BTreeMap::<ShardId, usize>::new();
        for (_, chunk) in &self.chunks {
            *totals.entry(chunk.source).or_default() += chunk.bytes.len();
        }
        totals
    }

    /// Returns the chunks of `min_age` that are worth an expansion for `compact`. A part counts as unacknowledged
    /// until all its lanes are, so any may be sparse. That matters only once its source has `min_source_bytes`.
    pub fn select_old_chunks(
        &self,
        now: Instant,
        min_age: Duration,
        min_source_bytes: usize,
    ) -> BTreeSet<ChunkKey> {
        let source_bytes = self.sum_source_bytes();
        let chunks = self.chunks.iter().filter(|(_, chunk)| {
            now - chunk.written_at >= min_age
                && (chunk.is_sparse() || source_bytes[&chunk.source] >= min_source_bytes)
        });
        chunks.map(|(key, _)| key as ChunkKey).collect()
    }

    pub fn get_written_at(&self, key: ChunkKey) -> Instant {
        self.chunks[key as usize].written_at
    }

    /// Returns the key of the next `insert`.
    pub fn get_vacant_key(&self) -> ChunkKey {
        self.chunks.vacant_key() as ChunkKey
    }

    pub fn insert(
        &mut self,
        now: Instant,
        (source, id): (ShardId, ChunkId),
        bytes: Bytes,
        message_offsets: Vec<u32>,
        delivery_count: usize,
    ) {
        self.chunks.insert(Chunk {
            source,
            id,
            bytes,
            message_offsets,
            message_positions: Vec::new(),
            delivery_count,
            unacked_count: delivery_count,
            written_at: now,
        });
    }

    #[inline]
    pub fn release(&mut self, key: ChunkKey, delivery_count: usize) {
        let chunk = &mut self.chunks[key as usize];
        chunk.unacked_count -= delivery_count;
        if chunk.unacked_count == 0 {
            let chunk = self.chunks.remove(key as usize);
            self.changes.push(ChunkChange { shard: chunk.source, id: chunk.id, bytes: None });
        }
    }

    pub fn remove_source(&mut self, source: ShardId) {
        self.chunks.retain(|_, chunk| chunk.source != source);
        self.changes.retain(|change| change.shard != source);
    }

    /// Rewrites each chunk among `keys` of which at least three quarters are acknowledged, which bounds the
    /// rewritten deliveries by a third of the chunk's. Those chunks must be expanded.
    pub fn compact<'a>(
        &mut self,
        now: Instant,
        keys: &BTreeSet<ChunkKey>,
        unacked: impl Iterator<Item = &'a mut Delivery>,
    ) {
        let mut remaining: BTreeMap<u32, Vec<&mut Delivery>> = (self.chunks.iter())
            .filter(|(key, chunk)| chunk.is_sparse() && keys.contains(&(*key as ChunkKey)))
            .map(|(key, _)| (key as u32, Vec::new()))
            .collect();
        if remaining.is_empty() {
            return;
        }
        for delivery in unacked {
            if let Some(deliveries) = remaining.get_mut(&delivery.chunk) {
                deliveries.push(delivery);
            }
        }
        for (key, mut deliveries) in remaining {
            let chunk = &mut self.chunks[key as usize];
            assert_eq!(deliveries.len(), chunk.unacked_count, "an old chunk is not expanded");
            // The sort is stable and a pair is in one queue, so each pair stays in order.
            deliveries.sort_by_key(|delivery| delivery.start);
            let mut writer = ChunkWriter::default();
            for group in deliveries.chunk_by_mut(|left, right| left.start == right.start) {
                let (old_start, length) = (group[0].start as usize, group[0].get_length() as usize);
                let start = writer.messages.len() as u32;
                writer.messages.extend_from_slice(&chunk.bytes[old_start..][..length]);
                writer.write_entry(length, group.len());
                for delivery in group {
                    writer.write_tag(delivery.tag);
                    delivery.start = start;
                }
            }
            chunk.bytes = writer.finish().into();
            (chunk.delivery_count, chunk.written_at) = (chunk.unacked_count, now);
            self.changes.push(ChunkChange {
                shard: chunk.source,
                id: chunk.id,
                bytes: Some(chunk.bytes.clone()),
            });
        }
    }
}
