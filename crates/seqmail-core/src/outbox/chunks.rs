//! The outbox chunks that lanes refer to. A chunk is released when its last delivery is.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use slab::Slab;

use super::ChunkChange;
use crate::format::chunk::{DeliveryTag, visit_valid_deliveries, write_item};
use crate::format::codec::Writer;
use crate::id::ShardId;
use crate::image::ChunkId;
use crate::prefetch::prefetch;
use crate::time::Instant;

pub(super) type ChunkKey = u32;

/// One message for one recipient.
#[derive(Clone, Copy)]
pub(super) struct Delivery {
    pub tag: DeliveryTag,
    pub chunk: ChunkKey,
    message: u32,
}

#[derive(Default)]
pub(super) struct ChunkSet {
    chunks: Slab<Chunk>,
    /// Identifies the data message that is being written.
    data_stamp: u64,
    pub changes: Vec<ChunkChange>,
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
    cost: u32,
    /// Where the data message `data_stamp` already holds this message.
    data_offset: u32,
    data_stamp: u64,
}

impl ChunkSet {
    pub fn get_source(&self, delivery: &Delivery) -> ShardId {
        self.chunks[delivery.chunk as usize].source
    }

    pub fn get_cost(&self, delivery: &Delivery) -> usize {
        self.chunks[delivery.chunk as usize].messages[delivery.message as usize].cost as usize
    }

    /// Calls `route` with each delivery of the chunk and its cost.
    #[inline]
    pub fn insert(
        &mut self,
        now: Instant,
        source: ShardId,
        id: ChunkId,
        bytes: &Bytes,
        mut route: impl FnMut(Delivery, usize),
    ) {
        let chunk = self.chunks.vacant_key() as u32;
        let mut messages: Vec<StoredMessage> = Vec::new();
        let mut delivery_count = 0;
        visit_valid_deliveries(bytes, |item, tag| {
            let (start, end, cost) = (item.start as u32, item.end as u32, item.message.get_cost());
            if messages.last().is_none_or(|last| last.start != start) {
                messages.push(StoredMessage {
                    start,
                    end,
                    cost: cost as u32,
                    data_offset: 0,
                    data_stamp: 0,
                });
            }
            route(Delivery { tag, chunk, message: messages.len() as u32 - 1 }, cost);
            delivery_count += 1;
        });
        let (bytes, unacked_count) = (bytes.clone(), delivery_count);
        self.chunks.insert(Chunk {
            source,
            id,
            bytes,
            messages,
            delivery_count,
            unacked_count,
            written_at: now,
        });
    }

    pub fn start_data_message(&mut self) {
        self.data_stamp += 1;
    }

    /// Appends the delivery's message to `data`, or a reference if it is there already, so that a
    /// multicast payload crosses each link once. Returns the delivery's cost.
    #[inline(always)]
    pub fn write_message(&mut self, delivery: &Delivery, data: &mut Vec<u8>) -> usize {
        let chunk = &mut self.chunks[delivery.chunk as usize];
        let message = &mut chunk.messages[delivery.message as usize];
        if message.data_stamp == self.data_stamp {
            data.write_varint(message.data_offset.into());
        } else {
            data.push(0);
            (message.data_stamp, message.data_offset) = (self.data_stamp, data.len() as u32);
            data.extend_from_slice(&chunk.bytes[message.start as usize..message.end as usize]);
        }
        message.cost as usize
    }

    /// Loads the delivery's message unless the current data message has it already.
    #[inline(always)]
    pub fn prefetch_message(&self, delivery: &Delivery) {
        let chunk = &self.chunks[delivery.chunk as usize];
        let message = &chunk.messages[delivery.message as usize];
        if message.data_stamp != self.data_stamp {
            prefetch(&chunk.bytes[message.start as usize..message.end as usize]);
        }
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

    /// Rewrites each old chunk of which at least half is acknowledged. The halving bounds the
    /// rewritten bytes by the chunk's size.
    pub fn compact<'a>(
        &mut self,
        now: Instant,
        min_age: Duration,
        unacked: impl Iterator<Item = &'a mut Delivery>,
    ) {
        let is_sparse = |chunk: &Chunk| {
            now - chunk.written_at >= min_age && chunk.unacked_count * 2 <= chunk.delivery_count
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
            deliveries.sort_by_key(|delivery| delivery.message);
            let (mut bytes, mut messages) = (Vec::new(), Vec::new());
            for group in deliveries.chunk_by_mut(|left, right| left.message == right.message) {
                let old = chunk.messages[group[0].message as usize];
                let start = bytes.len() as u32;
                write_item(
                    &mut bytes,
                    &chunk.bytes[old.start as usize..old.end as usize],
                    group.len(),
                );
                for delivery in group {
                    delivery.tag.write(&mut bytes);
                    delivery.message = messages.len() as u32;
                }
                messages.push(StoredMessage { start, end: start + (old.end - old.start), ..old });
            }
            (chunk.bytes, chunk.messages) = (bytes.into(), messages);
            (chunk.delivery_count, chunk.written_at) = (chunk.unacked_count, now);
            self.changes.push(ChunkChange {
                shard: chunk.source,
                id: chunk.id,
                bytes: Some(chunk.bytes.clone()),
            });
        }
    }
}
