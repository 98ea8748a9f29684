//! The outbox chunks that lanes refer to. A chunk is released when its last delivery is.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use slab::Slab;

use super::ChunkChange;
use crate::format::chunk::{ChunkIndex, ChunkWriter, DeliveryTag};
use crate::format::message::DELIVERY_OVERHEAD_BYTES;
use crate::id::{Position, ShardId};
use crate::image::ChunkId;
use crate::prefetch::prefetch;
use crate::staging::{BatchId, StagedLayout};
use crate::time::Instant;

/// How many messages ahead of the copy their bytes are loaded.
const PREFETCH_DISTANCE: usize = 8;

pub(super) type ChunkKey = u32;

/// One message for one recipient.
#[derive(Clone, Copy)]
pub(super) struct Delivery {
    pub tag: DeliveryTag,
    pub chunk: ChunkKey,
    /// The message's index in its chunk, and `SHARED_FLAG`.
    message: u32,
}

impl Delivery {
    /// The previous delivery of the lane has the same message, and is charged for its bytes.
    const SHARED_FLAG: u32 = 1 << 31;

    #[inline(always)]
    pub fn new(
        tag: DeliveryTag,
        chunk: ChunkKey,
        message_index: u32,
        previous: Option<&Self>,
    ) -> Self {
        let is_shared = previous.is_some_and(|previous| {
            (previous.chunk, previous.get_message_index()) == (chunk, message_index as usize)
        });
        Self { tag, chunk, message: message_index | if is_shared { Self::SHARED_FLAG } else { 0 } }
    }

    /// Returns what the delivery is charged, if its encoded message is at `start..end`.
    #[inline(always)]
    pub fn get_cost(&self, start: u32, end: u32) -> usize {
        DELIVERY_OVERHEAD_BYTES
            + if self.message & Self::SHARED_FLAG == 0 { (end - start) as usize } else { 0 }
    }

    #[inline(always)]
    fn get_message_index(&self) -> usize {
        (self.message & !Self::SHARED_FLAG) as usize
    }
}

#[derive(Default)]
pub(super) struct ChunkSet {
    chunks: Slab<Chunk>,
    layout: MessageLayout,
    pub changes: Vec<ChunkChange>,
}

/// The messages of the data message that is being written. Offsets count every byte ever laid out,
/// so a message is in the current data message exactly if it ends after `start_offset`.
#[derive(Default)]
struct MessageLayout {
    start_offset: u64,
    end_offset: u64,
    /// By chunk, start and end.
    ranges: Vec<(ChunkKey, u32, u32)>,
}

/// Gives one chunk's messages their offsets in the current data message.
pub(super) struct MessagePlacer<'a> {
    chunk: ChunkKey,
    messages: &'a mut [StoredMessage],
    /// Empty unless the receiver has the messages already.
    staged_offsets: &'a [u32],
    layout: &'a mut MessageLayout,
}

struct Chunk {
    source: ShardId,
    id: ChunkId,
    bytes: Bytes,
    messages: Vec<StoredMessage>,
    delivery_count: usize,
    unacked_count: usize,
    written_at: Instant,
    staged: Option<StagedLayout>,
}

#[derive(Clone, Copy)]
struct StoredMessage {
    start: u32,
    end: u32,
    /// Where the message ended when it was last laid out.
    end_offset: u64,
}

impl MessageLayout {
    #[inline(always)]
    fn get_length(&self) -> usize {
        (self.end_offset - self.start_offset) as usize
    }
}

impl MessagePlacer<'_> {
    #[inline(always)]
    pub fn get_message_bytes(&self) -> usize {
        self.layout.get_length()
    }

    /// Adds the message unless it is there already. Returns its offset and the delivery's cost.
    #[inline(always)]
    pub fn place_message(&mut self, delivery: &Delivery) -> (usize, usize) {
        let (message, layout) =
            (&mut self.messages[delivery.get_message_index()], &mut *self.layout);
        if let Some(&offset) = self.staged_offsets.get(delivery.get_message_index()) {
            return (offset as usize, delivery.get_cost(message.start, message.end));
        }
        let length = u64::from(message.end - message.start);
        if message.end_offset <= layout.start_offset {
            layout.end_offset += length;
            layout.ranges.push((self.chunk, message.start, message.end));
            message.end_offset = layout.end_offset;
        }
        (
            (message.end_offset - length - layout.start_offset) as usize,
            delivery.get_cost(message.start, message.end),
        )
    }
}

fn list_messages(index: &ChunkIndex) -> Vec<StoredMessage> {
    index.messages.iter().map(|&(start, end)| StoredMessage { start, end, end_offset: 0 }).collect()
}

impl ChunkSet {
    pub fn get_source(&self, delivery: &Delivery) -> ShardId {
        self.chunks[delivery.chunk as usize].source
    }

    pub fn get_cost(&self, delivery: &Delivery) -> usize {
        let message = &self.chunks[delivery.chunk as usize].messages[delivery.get_message_index()];
        delivery.get_cost(message.start, message.end)
    }

    pub fn insert(
        &mut self,
        now: Instant,
        source: ShardId,
        id: ChunkId,
        bytes: Bytes,
        index: &mut ChunkIndex,
    ) -> ChunkKey {
        let (messages, delivery_count) = (list_messages(index), index.tags.len());
        let chunk = Chunk {
            source,
            id,
            bytes,
            messages,
            delivery_count,
            unacked_count: delivery_count,
            written_at: now,
            staged: index.staged.take(),
        };
        self.chunks.insert(chunk) as ChunkKey
    }

    pub fn get_message_bytes(&self) -> usize {
        self.layout.get_length()
    }

    #[inline]
    pub fn start_run(&mut self, chunk: ChunkKey, is_staged: bool) -> MessagePlacer<'_> {
        let Chunk { messages, staged, .. } = &mut self.chunks[chunk as usize];
        let staged_offsets =
            staged.as_ref().filter(|_| is_staged).map_or(&[][..], |staged| &staged.offsets);
        MessagePlacer { chunk, messages, staged_offsets, layout: &mut self.layout }
    }

    /// Returns the batch and the share in which the peer of the delivery's lane has its message.
    #[inline]
    pub fn find_share(
        &self,
        delivery: &Delivery,
        route_version: u64,
    ) -> Option<(BatchId, (ShardId, Position))> {
        let chunk = &self.chunks[delivery.chunk as usize];
        let staged =
            chunk.staged.as_ref().filter(|staged| staged.route_version == route_version)?;
        (staged.offsets[delivery.get_message_index()] != StagedLayout::NOT_STAGED)
            .then_some((staged.batch, (chunk.source, staged.position)))
    }

    pub fn forget_staging(&mut self, source: ShardId, id: ChunkId) {
        let mut chunks = self.chunks.iter_mut().map(|(_, chunk)| chunk);
        if let Some(chunk) = chunks.find(|chunk| (chunk.source, chunk.id) == (source, id)) {
            chunk.staged = None;
        }
    }

    /// Returns `sections` followed by the messages that they refer to, if there are any.
    pub fn finish_data_message(&mut self, sections: &[u8]) -> Option<Vec<u8>> {
        if sections.len() <= size_of::<u32>() {
            return None;
        }
        let mut data = Vec::with_capacity(sections.len() + self.get_message_bytes());
        data.extend_from_slice(sections);
        let get_message = |&(chunk, start, end): &(ChunkKey, u32, u32)| {
            &self.chunks[chunk as usize].bytes[start as usize..end as usize]
        };
        for (index, range) in self.layout.ranges.iter().enumerate() {
            self.layout
                .ranges
                .get(index + PREFETCH_DISTANCE)
                .map(get_message)
                .into_iter()
                .for_each(prefetch);
            data.extend_from_slice(get_message(range));
        }
        self.layout.ranges.clear();
        self.layout.start_offset = self.layout.end_offset;
        Some(data)
    }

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

    /// Rewrites each old chunk of which at least three quarters are acknowledged, which bounds the
    /// rewritten deliveries by a third of the chunk's.
    pub fn compact<'a>(
        &mut self,
        now: Instant,
        min_age: Duration,
        unacked: impl Iterator<Item = &'a mut Delivery>,
    ) {
        let is_sparse = |chunk: &Chunk| {
            now - chunk.written_at >= min_age && chunk.unacked_count * 4 <= chunk.delivery_count
        };
        let mut remaining: BTreeMap<u32, Vec<&mut Delivery>> = (self.chunks.iter())
            .filter(|(_, chunk)| is_sparse(chunk))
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
            // The sort is stable and a pair is in one queue, so each pair stays in order.
            deliveries.sort_by_key(|delivery| delivery.get_message_index());
            let mut writer = ChunkWriter::default();
            for (message, group) in
                (0..).zip(deliveries.chunk_by_mut(|left, right| {
                    left.get_message_index() == right.get_message_index()
                }))
            {
                let old = chunk.messages[group[0].get_message_index()];
                writer.write_item(&chunk.bytes[old.start as usize..old.end as usize], group.len());
                for delivery in group {
                    writer.write_tag(delivery.tag);
                    delivery.message = message | delivery.message & Delivery::SHARED_FLAG;
                }
            }
            (chunk.bytes, chunk.messages) = (writer.bytes.into(), list_messages(&writer.index));
            chunk.staged = None;
            (chunk.delivery_count, chunk.written_at) = (chunk.unacked_count, now);
            self.changes.push(ChunkChange {
                shard: chunk.source,
                id: chunk.id,
                bytes: Some(chunk.bytes.clone()),
            });
        }
    }
}
