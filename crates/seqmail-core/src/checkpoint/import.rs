//! Divides a checkpoint's records among the shards of a new cluster.

use std::mem;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{PART_BYTES, Record};
use crate::format::append_value;
use crate::id::ShardId;
use crate::placement::ShardMap;

/// Consecutive records of one shard.
///
/// A shard's items are numbered in the checkpoint's order, and its primary skips those that it has.
/// A batch can therefore be repeated, and so can the whole restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportBatch {
    pub checkpoint_id: u64,
    pub shard: ShardId,
    /// The number of the shard's items before this batch.
    pub previous_item_count: u64,
    pub records: Bytes,
}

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
}

impl ImportRouter {
    /// `shard_map` is that of the new cluster.
    pub fn new(checkpoint_id: u64, shard_map: ShardMap) -> Self {
        let open_batches = vec![OpenBatch::default(); shard_map.shard_count.into()];
        Self { checkpoint_id, shard_map, open_batches, full_batches: Vec::new(), buffered_bytes: 0 }
    }

    /// Takes the checkpoint's records in order.
    pub fn add_record(&mut self, record: &Record) {
        let shard = self.shard_map.get_shard(record.get_owner());
        let batch = &mut self.open_batches[shard.to_index()];
        let previous_length = batch.records.len();
        append_value(&mut batch.records, record);
        batch.item_count += record.get_item_count();
        self.buffered_bytes += batch.records.len() - previous_length;
        if batch.records.len() >= PART_BYTES {
            self.close_batch(shard);
        }
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    /// Returns the records added since the last call. Each shard's batches are in order.
    pub fn take_batches(&mut self) -> Vec<ImportBatch> {
        (0..self.shard_map.shard_count).for_each(|shard| self.close_batch(ShardId(shard)));
        self.buffered_bytes = 0;
        mem::take(&mut self.full_batches)
    }

    fn close_batch(&mut self, shard: ShardId) {
        let OpenBatch { previous_item_count, item_count, records } =
            &mut self.open_batches[shard.to_index()];
        if !records.is_empty() {
            self.full_batches.push(ImportBatch {
                checkpoint_id: self.checkpoint_id,
                shard,
                previous_item_count: mem::replace(previous_item_count, *item_count),
                records: mem::take(records).into(),
            });
        }
    }
}
