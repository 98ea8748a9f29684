//! Finds the portable shards whose pause waits too long for a copy, as over a slow link. They return to
//! their complete replicas, and then move stepwise, which copies them while they run.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::id::{Epoch, ShardId};
use crate::placement::Table;
use crate::time::Instant;

/// A pause may last this multiple of `Timeouts::failure`, and this long for each member.
const FAILURE_TIMEOUT_FACTOR: u32 = 2;
const TIMEOUT_PER_MEMBER: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(super) struct SlowCopies {
    /// The epoch and the start of each pause in which a new replica gets its copy.
    pauses: BTreeMap<ShardId, (Epoch, Instant)>,
}

impl SlowCopies {
    pub fn handle_table(&mut self, now: Instant, table: &Table) {
        let copying = table.iter_assignments().filter(|(_, entry)| {
            entry.is_portable()
                && entry.is_next_epoch()
                && entry.complete.is_all_up(|node_id| table.is_up(node_id))
                && entry.iter_synchronous_replicas().any(|id| !entry.complete.contains(&id))
        });
        let pauses = copying.map(|(shard, entry)| {
            let previous = self.pauses.get(&shard).filter(|(epoch, _)| *epoch == entry.epoch);
            (shard, previous.copied().unwrap_or((entry.epoch, now)))
        });
        self.pauses = pauses.collect();
    }

    /// Returns them in ascending order.
    pub fn list_overdue_shards(
        &self,
        now: Instant,
        member_count: usize,
        failure_timeout: Duration,
    ) -> Vec<ShardId> {
        let timeout = (failure_timeout.saturating_mul(FAILURE_TIMEOUT_FACTOR))
            .saturating_add(TIMEOUT_PER_MEMBER * member_count as u32);
        let overdue = self.pauses.iter().filter(|(_, (_, since))| now - *since >= timeout);
        overdue.map(|(shard, _)| *shard).collect()
    }
}
