//! A backup's records between its journal and its image.
//!
//! Applying a record costs mostly the cache misses on its actors, so several are applied together.
//! Nothing reads a backup's image until a takeover or a checkpoint, which apply the rest first.

use std::mem;

use bytes::Bytes;

use crate::config::NodeConfig;
use crate::format::DecodeError;
use crate::id::Position;
use crate::image::ShardImage;
use crate::time::Instant;

/// With the limit on bytes, bounds a takeover's extra work to about a millisecond.
const MAX_RECORD_COUNT: usize = 16;
const MAX_PART_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct DeferredRecords {
    /// Each record's end and operations. The first one follows the image's position.
    records: Vec<(Position, Bytes)>,
    byte_count: usize,
    first_added_at: Instant,
}

impl DeferredRecords {
    pub fn get_end(&self) -> Option<Position> {
        self.records.last().map(|(end, _)| *end)
    }

    pub fn push(&mut self, now: Instant, end: Position, operations: Bytes) {
        if self.records.is_empty() {
            self.first_added_at = now;
        }
        self.byte_count += operations.len();
        self.records.push((end, operations));
    }

    /// A record keeps the whole frame that carried it in memory, so its age is limited too.
    pub fn is_due(&self, now: Instant, config: &NodeConfig) -> bool {
        !self.records.is_empty()
            && (self.records.len() >= MAX_RECORD_COUNT
                || self.byte_count >= MAX_PART_COUNT * config.limits.part_bytes
                || now - self.first_added_at >= config.timeouts.standby_interval)
    }

    /// An error leaves `image` empty, and drops the later records.
    pub fn apply_to(&mut self, image: &mut ShardImage) -> Result<(), DecodeError> {
        (mem::take(self).records.into_iter()).try_for_each(|(end, operations)| {
            image.apply_update(Some(image.position), end, &operations)
        })
    }
}
