//! Reports outputs that no client receives. They stall their senders without any fault.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use seqmail::{ClusterStatus, ShardId};

use crate::Run;

pub struct BacklogMonitor {
    limit_bytes: u64,
    /// Each backlog above the limit, and since when it has had that size, until it is reported.
    backlogs: BTreeMap<ShardId, (u64, Option<Instant>)>,
}

impl BacklogMonitor {
    pub fn new(client_backlog_bytes: usize) -> Self {
        Self { limit_bytes: client_backlog_bytes as u64, backlogs: BTreeMap::new() }
    }

    pub fn report_stalled_backlogs(&mut self, status: &ClusterStatus, timeout: Duration) {
        let shards =
            status.nodes.iter().flat_map(|node| &node.status).flat_map(|node| &node.shards);
        // A chunk's bytes are fewer than what flow control counts for its small messages.
        for shard in shards.filter(|shard| shard.parked_bytes > self.limit_bytes / 4) {
            let (byte_count, start_time) = self.backlogs.entry(shard.shard).or_default();
            if *byte_count != shard.parked_bytes {
                (*byte_count, *start_time) = (shard.parked_bytes, Some(Instant::now()));
            } else if start_time.take_if(|time| time.elapsed() >= timeout).is_some() {
                tracing::warn!(
                    "shard {} has held {byte_count} bytes of messages for {timeout:?}. If they are \
                     outputs, their senders wait at limits.client_backlog_bytes until a client \
                     receives and acknowledges them. Emit to {:?} (Run::RESULTS_NAME) to have any \
                     amount stored and exported",
                    shard.shard,
                    Run::RESULTS_NAME
                );
            }
        }
    }
}
