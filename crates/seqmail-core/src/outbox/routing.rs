//! Takes the deliveries of a committed chunk to their lanes.
//!
//! Each block of deliveries is decoded, mapped to shards and queued in three short loops, whose
//! iterations the processor overlaps.

use std::mem;

use bytes::Bytes;

use super::Outbox;
use super::chunks::{ChunkKey, Delivery};
use crate::format::chunk::{ChunkView, DirectoryReader, expect_valid};
use crate::id::{CLIENT_GROUP, ShardId};
use crate::image::ChunkId;
use crate::placement::{ShardLookup, ShardMap};
use crate::time::Instant;

const BLOCK_LENGTH: usize = 64;

#[derive(Clone)]
struct DeliveryDecoder<'a> {
    directory: DirectoryReader<'a>,
    chunk: ChunkKey,
    /// The current message's delivery, and the number of its tags that are not read yet.
    delivery: Delivery,
    unread_count: u32,
    multicast_count: u32,
}

impl Outbox {
    /// Queues the deliveries of a committed chunk. A shard's chunks must arrive in order.
    pub fn add_chunk(
        &mut self,
        now: Instant,
        (source, id): (ShardId, ChunkId),
        bytes: &Bytes,
        shard_map: &ShardMap,
    ) {
        let mut decoder = DeliveryDecoder {
            directory: ChunkView::parse_valid(bytes).read_directory(),
            chunk: self.chunks.insert(now, source, id, bytes.clone()),
            delivery: Delivery::default(),
            unread_count: 0,
            multicast_count: 0,
        };
        self.chunk_count += 1;
        let mut shard_lookup = ShardLookup::new(shard_map, CLIENT_GROUP);
        let mut deliveries = [Delivery::default(); BLOCK_LENGTH];
        let mut shards = [ShardId(0); BLOCK_LENGTH];
        let mut delivery_count = 0;
        while let length @ 1.. = decoder.decode_block(&mut deliveries) {
            for (shard, delivery) in shards.iter_mut().zip(&deliveries[..length]) {
                *shard = shard_lookup.get_shard(delivery.tag.get_recipient());
            }
            self.queue_deliveries(&deliveries[..length], &shards);
            delivery_count += length;
        }
        self.routed_count += delivery_count as u64;
        self.chunks.set_counts(decoder.chunk, delivery_count, decoder.multicast_count);
    }

    #[inline(never)]
    fn queue_deliveries(&mut self, deliveries: &[Delivery], shards: &[ShardId]) {
        let has_holds = !self.holds.queues.is_empty();
        for (delivery, &shard) in deliveries.iter().zip(shards) {
            if has_holds && self.hold_if_requested(shard, delivery) {
                continue;
            }
            let lane = &mut self.lanes[shard.to_index()];
            let message = self.chunk_count << 32 | u64::from(delivery.start);
            let is_shared = mem::replace(&mut lane.last_message, message) == message;
            lane.push(delivery.with_shared_flag(is_shared));
            if !lane.is_ready || lane.queued_bytes > self.limits.lane_queue_bytes {
                self.handle_lane_growth(shard);
            }
        }
    }

    #[cold]
    fn hold_if_requested(&mut self, shard: ShardId, delivery: &Delivery) -> bool {
        let queue = self.holds.find_queue(shard, delivery, &self.chunks);
        queue.map(|queue| queue.push(*delivery)).is_some()
    }

    #[inline(never)]
    fn handle_lane_growth(&mut self, shard: ShardId) {
        let lane = &mut self.lanes[shard.to_index()];
        if !mem::replace(&mut lane.is_ready, true) {
            self.ready.push(shard);
        }
        if !mem::replace(&mut lane.is_used, true) {
            self.used.push(shard);
        }
        if lane.queued_bytes > self.limits.lane_queue_bytes {
            self.is_admission_changed |= self.backlogged_shards.insert(shard);
        }
    }
}

impl DeliveryDecoder<'_> {
    /// Returns the number of deliveries in `block`, which is 0 at the end of the chunk.
    #[inline(never)]
    fn decode_block(&mut self, block: &mut [Delivery]) -> usize {
        // A copy stays in registers.
        let (mut decoder, mut length) = (self.clone(), 0);
        while length < block.len() {
            if decoder.unread_count == 0 {
                let Some(entry) = expect_valid(decoder.directory.read_entry()) else { break };
                decoder.delivery =
                    Delivery::new(decoder.chunk, entry, &mut decoder.multicast_count);
                decoder.unread_count = entry.delivery_count;
                continue;
            }
            decoder.delivery.tag = expect_valid(decoder.directory.read_tag());
            decoder.unread_count -= 1;
            block[length] = decoder.delivery;
            length += 1;
        }
        *self = decoder;
        length
    }
}
