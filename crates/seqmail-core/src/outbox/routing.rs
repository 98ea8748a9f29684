//! Takes the deliveries of a committed chunk to their lanes.

use std::mem;

use bytes::Bytes;

use super::Outbox;
use super::chunks::Delivery;
use crate::format::chunk::{ChunkView, expect_valid};
use crate::id::{CLIENT_GROUP, ShardId};
use crate::image::ChunkId;
use crate::placement::{ShardLookup, ShardMap};
use crate::time::Instant;

impl Outbox {
    /// Queues the deliveries of a committed chunk. A shard's chunks must arrive in order.
    pub fn add_chunk(
        &mut self,
        now: Instant,
        (source, id): (ShardId, ChunkId),
        bytes: &Bytes,
        shard_map: &ShardMap,
    ) {
        let chunk = self.chunks.insert(now, source, id, bytes.clone());
        let mut directory = ChunkView::parse_valid(bytes).read_directory();
        let mut shard_lookup = ShardLookup::new(shard_map, CLIENT_GROUP);
        let (mut delivery_count, mut multicast_count) = (0, 0);
        let has_holds = !self.holds.queues.is_empty();
        while let Some(entry) = expect_valid(directory.read_entry()) {
            let mut delivery = Delivery::new(chunk, entry, &mut multicast_count);
            delivery_count += entry.delivery_count as usize;
            let message_number = self.routed_count + delivery_count as u64;
            for _ in 0..entry.delivery_count {
                delivery.tag = expect_valid(directory.read_tag());
                let shard = shard_lookup.get_shard(delivery.tag.get_recipient());
                if has_holds && self.holds.try_hold(shard, delivery, &self.chunks) {
                    continue;
                }
                let lane = &mut self.lanes[shard.to_index()];
                let is_shared =
                    mem::replace(&mut lane.last_message_number, message_number) == message_number;
                lane.push(delivery.with_shared_flag(is_shared));
                if !lane.is_ready || lane.queued_bytes > self.limits.lane_queue_bytes {
                    self.handle_lane_growth(shard);
                }
            }
        }
        self.routed_count += delivery_count as u64;
        self.chunks.set_counts(chunk, delivery_count, multicast_count);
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
