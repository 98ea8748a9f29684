//! Divides a checkpoint's records among the shards of a new cluster.

use std::collections::BTreeMap;
use std::mem;

use bytes::Bytes;

use super::{Delivery, DeliveryKind, ImportBatch, PART_BYTES, Record};
use crate::format::append_value;
use crate::format::chunk::MIN_SHARED_BYTES;
use crate::format::client::{Extent, ImportContent, SharedFile};
use crate::id::{ActorId, ShardId};
use crate::placement::ShardMap;

pub struct ImportRouter {
    checkpoint_id: u64,
    shard_map: ShardMap,
    /// Indexed by shard.
    open_batches: Vec<OpenBatch>,
    full_batches: Vec<ImportBatch>,
    buffered_bytes: usize,
}

#[derive(Clone, Default)]
struct OpenBatch {
    previous_item_count: u64,
    item_count: u64,
    records: Vec<u8>,
    /// The parked message that follows `records`, and may still gain deliveries.
    last_parked: Option<(ActorId, Bytes, Vec<Delivery>)>,
}

impl ImportRouter {
    /// `shard_map` is that of the new cluster.
    pub fn new(checkpoint_id: u64, shard_map: ShardMap) -> Self {
        let open_batches = vec![OpenBatch::default(); shard_map.shard_count.into()];
        Self { checkpoint_id, shard_map, open_batches, full_batches: Vec::new(), buffered_bytes: 0 }
    }

    /// Takes the checkpoint's records in order.
    pub fn add_record(&mut self, record: &Record) {
        match record {
            Record::Actor(actor) => self.encode_record(self.shard_map.get_shard(actor.id), record),
            Record::Sent { sender, .. } => {
                self.encode_record(self.shard_map.get_shard(*sender), record)
            }
            Record::Parked { sender, payload, deliveries } => {
                let mut shard_deliveries = BTreeMap::<_, Vec<_>>::new();
                for delivery in deliveries {
                    let shard = self.shard_map.get_shard(delivery.recipient);
                    shard_deliveries.entry(shard).or_default().push(*delivery);
                }
                for (shard, deliveries) in shard_deliveries {
                    self.add_parked_message(shard, *sender, payload, deliveries);
                }
            }
        }
    }

    /// Like `add_record` for each of `records`, which are those of `extent` with or without their
    /// states. The primaries then read it themselves.
    pub fn add_extent(&mut self, file: &SharedFile, extent: Extent, records: &[Record]) {
        let mut item_counts = BTreeMap::<ShardId, u64>::new();
        for record in records {
            let is_parked = matches!(record, Record::Parked { .. });
            let item_count = if is_parked { 1 } else { record.get_item_count() };
            for owner in record.iter_owners() {
                *item_counts.entry(self.shard_map.get_shard(owner)).or_default() += item_count;
            }
        }
        for (shard, item_count) in item_counts {
            self.encode_last_parked(shard);
            self.close_batch(shard);
            let batch = &mut self.open_batches[shard.to_index()];
            batch.item_count += item_count;
            self.full_batches.push(ImportBatch {
                checkpoint_id: self.checkpoint_id,
                shard,
                previous_item_count: mem::replace(&mut batch.previous_item_count, batch.item_count),
                content: ImportContent::Extent(file.clone(), extent),
            });
        }
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    /// Returns the records added since the last call. Each shard's batches are in order.
    pub fn take_batches(&mut self) -> Vec<ImportBatch> {
        for shard in (0..self.shard_map.shard_count).map(ShardId) {
            self.encode_last_parked(shard);
            self.close_batch(shard);
        }
        self.buffered_bytes = 0;
        mem::take(&mut self.full_batches)
    }

    /// Versions 1 and 2 repeat a shared message for each recipient, so a large message joins an equal
    /// one directly before it. That keeps the order of the shard's deliveries.
    fn add_parked_message(
        &mut self,
        shard: ShardId,
        sender: ActorId,
        payload: &Bytes,
        deliveries: Vec<Delivery>,
    ) {
        let has_close = deliveries.iter().any(|delivery| delivery.kind == DeliveryKind::Close);
        if payload.len() < MIN_SHARED_BYTES || has_close {
            let record = Record::Parked { sender, payload: payload.clone(), deliveries };
            return self.encode_record(shard, &record);
        }
        self.buffered_bytes += size_of_val(&deliveries[..]);
        if let Some((last_sender, last_payload, last_deliveries)) =
            &mut self.open_batches[shard.to_index()].last_parked
            && (*last_sender, &*last_payload) == (sender, payload)
            && size_of_val(&last_deliveries[..]) < PART_BYTES
        {
            return last_deliveries.extend(deliveries);
        }
        self.encode_last_parked(shard);
        self.buffered_bytes += payload.len();
        self.open_batches[shard.to_index()].last_parked =
            Some((sender, payload.clone(), deliveries));
    }

    fn encode_last_parked(&mut self, shard: ShardId) {
        let last_parked = self.open_batches[shard.to_index()].last_parked.take();
        if let Some((sender, payload, deliveries)) = last_parked {
            self.buffered_bytes -= payload.len() + size_of_val(&deliveries[..]);
            self.encode_record(shard, &Record::Parked { sender, payload, deliveries });
        }
    }

    fn encode_record(&mut self, shard: ShardId, record: &Record) {
        self.encode_last_parked(shard);
        let batch = &mut self.open_batches[shard.to_index()];
        let previous_length = batch.records.len();
        append_value(&mut batch.records, record);
        batch.item_count += record.get_item_count();
        self.buffered_bytes += batch.records.len() - previous_length;
        if batch.records.len() >= PART_BYTES {
            self.close_batch(shard);
        }
    }

    fn close_batch(&mut self, shard: ShardId) {
        let OpenBatch { previous_item_count, item_count, records, .. } =
            &mut self.open_batches[shard.to_index()];
        if !records.is_empty() {
            self.full_batches.push(ImportBatch {
                checkpoint_id: self.checkpoint_id,
                shard,
                previous_item_count: mem::replace(previous_item_count, *item_count),
                content: ImportContent::Records(mem::take(records).into()),
            });
        }
    }
}

#[cfg(test)]
mod tests;
