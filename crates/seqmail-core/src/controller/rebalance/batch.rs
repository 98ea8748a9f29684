//! The shards that one table change has moved. They take their next step together,
//! because a change costs every node and a pause holds up all steps.

use std::time::Duration;

use crate::id::ShardId;
use crate::placement::{ShardHealth, Table, TableDelta};
use crate::time::Instant;

/// How long a shard that commits waits for the others' standbys.
const FILL_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Batch {
    /// In ascending order.
    shards: Vec<ShardId>,
    started_at: Instant,
}

impl Batch {
    /// `delta` moves `shards`, and the batch includes those whose witnesses it replaces.
    pub fn new(now: Instant, mut shards: Vec<ShardId>, delta: &TableDelta) -> Self {
        shards.extend(delta.witnesses.iter().map(|(shard, ..)| *shard));
        shards.sort_unstable();
        Self { shards, started_at: now }
    }

    /// Iterates over the shards that are not redundant yet, unless nothing waits for them any longer.
    pub fn iter_unfinished(
        &self,
        now: Instant,
        table: &Table,
    ) -> impl Iterator<Item = (ShardId, ShardHealth)> {
        let shards = if now - self.started_at < FILL_WAIT { &self.shards[..] } else { &[] };
        let entries = shards.iter().map(|it| (*it, table.assignments[it.to_index()].get_health()));
        entries.filter(|(_, health)| *health != ShardHealth::Redundant)
    }

    /// Returns until when a plan waits for the shards that are not redundant yet, if there are any.
    pub fn get_deadline(&self, now: Instant, table: &Table) -> Option<Instant> {
        self.iter_unfinished(now, table).next().map(|_| self.started_at + FILL_WAIT)
    }
}
