//! The shards of a cut whose primaries write their own parts of the checkpoint file.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::SnapshotStep;
use crate::format::client::{Extent, SharedFile, SnapshotReply, SnapshotRequest};
use crate::id::ShardId;
use crate::time::Instant;

/// Without progress on any node for this long, a node's file system is taken to hang.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) struct ExtentWrites {
    file: SharedFile,
    /// The shards that have more parts.
    shards: BTreeMap<ShardId, ShardWrite>,
    unsent_requests: Vec<(ShardId, SnapshotRequest)>,
    /// When the last request was sent or the last reply arrived.
    progress_at: Instant,
    has_new_reply: bool,
    has_failed: bool,
}

#[derive(Clone, Copy)]
enum ShardWrite {
    Preparing,
    /// Waits for the caller to reserve an extent.
    Prepared,
    Writing(Extent),
}

pub(super) enum WriteOutcome {
    Handled,
    /// The client must read the rest of the shard.
    Unwritable,
    Failed,
}

impl ExtentWrites {
    pub fn start(now: Instant, file: SharedFile, shards: impl Iterator<Item = ShardId>) -> Self {
        let mut writes = Self {
            file,
            shards: BTreeMap::new(),
            unsent_requests: Vec::new(),
            progress_at: now,
            has_new_reply: false,
            has_failed: false,
        };
        shards.for_each(|shard| writes.prepare_next_part(shard, false));
        writes
    }

    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.keys().copied()
    }

    pub fn has_shard(&self, shard: ShardId) -> bool {
        self.shards.contains_key(&shard)
    }

    /// Whether a node has failed to write a reserved extent, or does not finish.
    pub fn has_failed(&self, now: Instant) -> bool {
        let is_awaited = |write: &ShardWrite| !matches!(write, ShardWrite::Prepared);
        self.has_failed
            || (now - self.progress_at >= WRITE_TIMEOUT && self.shards.values().any(is_awaited))
    }

    pub fn take_requests(&mut self, now: Instant) -> Vec<(ShardId, SnapshotRequest)> {
        if std::mem::take(&mut self.has_new_reply) || !self.unsent_requests.is_empty() {
            self.progress_at = now;
        }
        std::mem::take(&mut self.unsent_requests)
    }

    pub fn write_extent(&mut self, shard: ShardId, extent: Extent) {
        if let Some(write @ ShardWrite::Prepared) = self.shards.get_mut(&shard) {
            *write = ShardWrite::Writing(extent);
            self.unsent_requests.push((shard, SnapshotRequest::Write(extent)));
        }
    }

    pub fn handle_reply(
        &mut self,
        shard: ShardId,
        reply: SnapshotReply,
        steps: &mut VecDeque<SnapshotStep>,
    ) -> WriteOutcome {
        self.has_new_reply = true;
        match (self.shards.remove(&shard), reply) {
            (Some(ShardWrite::Preparing), SnapshotReply::Part { records, is_last }) => {
                steps.extend((!records.is_empty()).then_some(SnapshotStep::Records(records)));
                self.prepare_next_part(shard, is_last);
            }
            (Some(ShardWrite::Preparing), SnapshotReply::Prepared(size)) => {
                self.shards.insert(shard, ShardWrite::Prepared);
                steps.push_back(SnapshotStep::Prepared { shard, size });
            }
            (Some(ShardWrite::Preparing), SnapshotReply::Unwritable) => {
                return WriteOutcome::Unwritable;
            }
            (Some(ShardWrite::Writing(extent)), SnapshotReply::Written { checksum, is_last }) => {
                steps.push_back(SnapshotStep::Written { extent, checksum });
                self.prepare_next_part(shard, is_last);
            }
            (_, reply) => {
                self.has_failed |= matches!(reply, SnapshotReply::Unwritable);
                return WriteOutcome::Failed;
            }
        }
        WriteOutcome::Handled
    }

    fn prepare_next_part(&mut self, shard: ShardId, is_finished: bool) {
        if !is_finished {
            self.shards.insert(shard, ShardWrite::Preparing);
            self.unsent_requests.push((shard, SnapshotRequest::Prepare(self.file.clone())));
        }
    }
}
