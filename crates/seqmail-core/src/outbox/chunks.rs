//! The outbox chunks that lanes refer to. A chunk is released when its last delivery is.

use std::collections::BTreeMap;
use std::hint::select_unpredictable;
use std::ptr;
use std::time::Duration;

use bytes::Bytes;
use slab::Slab;

use super::ChunkChange;
use crate::format::chunk::{ChunkIndex, ChunkWriter, DeliveryTag};
use crate::format::message::{DELIVERY_OVERHEAD_BYTES, Message};
use crate::id::{ActorId, ShardId};
use crate::image::ChunkId;
use crate::prefetch::{prefetch, prefetch_line};
use crate::time::Instant;

/// How many messages ahead of the copy their bytes are loaded.
const PREFETCH_DISTANCE: usize = 8;
/// How many deliveries ahead of the encoder the positions of their messages are loaded.
const POSITION_PREFETCH_DISTANCE: usize = 16;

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
    pub fn new(tag: DeliveryTag, chunk: ChunkKey, message_index: u32, is_shared: bool) -> Self {
        Self { tag, chunk, message: message_index | if is_shared { Self::SHARED_FLAG } else { 0 } }
    }

    /// Returns what the delivery is charged, if its encoded message is at `start..end`.
    #[inline(always)]
    pub fn get_cost(&self, start: u32, end: u32) -> usize {
        let is_shared = self.message & Self::SHARED_FLAG != 0;
        DELIVERY_OVERHEAD_BYTES + select_unpredictable(is_shared, 0, (end - start) as usize)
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

/// What a run of deliveries may take. The last delivery may overshoot either limit.
pub(super) struct Room {
    pub cost: usize,
    /// The most bytes of sections and messages together.
    pub end: usize,
}

struct Chunk {
    source: ShardId,
    id: ChunkId,
    bytes: Bytes,
    messages: Vec<StoredMessage>,
    delivery_count: usize,
    unacked_count: usize,
    written_at: Instant,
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

fn list_messages(index: &ChunkIndex) -> Vec<StoredMessage> {
    index.messages.iter().map(|&(start, end)| StoredMessage { start, end, end_offset: 0 }).collect()
}

impl ChunkSet {
    pub fn get_source(&self, delivery: &Delivery) -> ShardId {
        self.chunks[delivery.chunk as usize].source
    }

    pub fn get_sender(&self, delivery: &Delivery) -> ActorId {
        let chunk = &self.chunks[delivery.chunk as usize];
        Message::read_validated(&chunk.bytes, chunk.messages[delivery.get_message_index()].start)
            .actor
    }

    /// Returns the chunk's source, its length and the number of its unacknowledged deliveries.
    pub fn get_usage(&self, key: ChunkKey) -> (ShardId, usize, usize) {
        let chunk = &self.chunks[key as usize];
        (chunk.source, chunk.bytes.len(), chunk.unacked_count)
    }

    pub fn get_written_at(&self, delivery: &Delivery) -> Instant {
        self.chunks[delivery.chunk as usize].written_at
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
        index: &ChunkIndex,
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
        };
        self.chunks.insert(chunk) as ChunkKey
    }

    pub fn get_message_bytes(&self) -> usize {
        self.layout.get_length()
    }

    /// Appends the first of `deliveries`, and those after it from the same chunk, to `sections`.
    /// Adds their messages to the current data message. Returns their number and their cost.
    pub fn write_run(
        &mut self,
        deliveries: &[Delivery],
        sections: &mut Vec<u8>,
        room: Room,
    ) -> (usize, usize) {
        let chunk = deliveries[0].chunk;
        let messages = &mut self.chunks[chunk as usize].messages[..];
        let MessageLayout { start_offset, mut end_offset, ref mut ranges } = self.layout;
        let base = messages.as_ptr();
        let prefetch_message = |delivery: &Delivery| {
            prefetch_line(base.wrapping_add(delivery.get_message_index()).cast());
        };
        let run = deliveries.iter().take_while(|delivery| delivery.chunk == chunk);
        run.clone().take(POSITION_PREFETCH_DISTANCE).for_each(prefetch_message);
        let (mut count, mut cost) = (0, 0);
        for delivery in run {
            prefetch_line(ptr::from_ref(delivery).wrapping_add(48).cast());
            if let Some(next) = deliveries.get(count + POSITION_PREFETCH_DISTANCE) {
                prefetch_message(next);
            }
            let message = &mut messages[delivery.get_message_index()];
            let length = u64::from(message.end - message.start);
            // Whether a multicast message is there already is not predictable, so nothing branches on it.
            let is_new = message.end_offset <= start_offset;
            ranges.push((chunk, message.start, message.end));
            ranges.truncate(ranges.len() - usize::from(!is_new));
            end_offset += select_unpredictable(is_new, length, 0);
            message.end_offset = select_unpredictable(is_new, end_offset, message.end_offset);
            let offset = message.end_offset - length - start_offset;
            delivery.tag.write_with_offset(sections, offset as usize);
            cost += delivery.get_cost(message.start, message.end);
            count += 1;
            if cost >= room.cost
                || sections.len() + (end_offset - start_offset) as usize >= room.end
            {
                break;
            }
        }
        self.layout.end_offset = end_offset;
        (count, cost)
    }

    /// Returns `sections` followed by the messages that they refer to, if there are any.
    pub fn finish_data_message(&mut self, sections: &[u8]) -> Option<Vec<u8>> {
        if self.layout.ranges.is_empty() {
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
            (chunk.delivery_count, chunk.written_at) = (chunk.unacked_count, now);
            self.changes.push(ChunkChange {
                shard: chunk.source,
                id: chunk.id,
                bytes: Some(chunk.bytes.clone()),
            });
        }
    }
}
