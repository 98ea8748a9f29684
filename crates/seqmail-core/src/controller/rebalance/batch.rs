//! The shards that one table change has moved. Their reports share one change too, and they take
//! their next step together, because a change costs every node and a pause holds up all steps.

use std::time::Duration;

use crate::id::ShardId;
use crate::placement::{ShardHealth, Table, TableDelta};
use crate::time::Instant;

/// How long a paused shard's report waits for those of the others.
const TAKEOVER_WAIT: Duration = Duration::from_millis(10);
/// How long a shard that commits waits for the others' standbys.
const FILL_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Batch {
    shards: Vec<ShardId>,
    started_at: Instant,
    /// Since when a takeover, and a filled standby or a witness's floor, has been reported and not recorded.
    takeover_reported_at: Option<Instant>,
    fill_reported_at: Option<Instant>,
}

impl Batch {
    pub fn new(now: Instant, shards: Vec<ShardId>) -> Self {
        Self { shards, started_at: now, ..Self::default() }
    }

    /// Whether the batch has a shard that matches, unless nothing waits for it any longer.
    pub fn has_health(
        &self,
        now: Instant,
        table: &Table,
        is_match: fn(ShardHealth) -> bool,
    ) -> bool {
        now - self.started_at < FILL_WAIT && self.iter_health(table).any(is_match)
    }

    /// Returns until when `delta`, which turns `table` into `next`, waits for more reports. Only
    /// witnesses and the progress of the batch's own shards wait.
    pub fn poll_deadline(
        &mut self,
        now: Instant,
        table: &Table,
        next: &Table,
        delta: &TableDelta,
    ) -> Option<Instant> {
        let mut is_progress = delta.changes_only_shards() && now - self.started_at < FILL_WAIT;
        let mut has_takeover = false;
        for (shard, entry) in &delta.assignments {
            let previous = &table.assignments[shard.to_index()];
            is_progress &=
                entry.epoch == previous.epoch && self.shards.binary_search(shard).is_ok();
            has_takeover |= !previous.is_active();
        }
        let (reported_at, wait, awaited) = match has_takeover {
            true => (&mut self.takeover_reported_at, TAKEOVER_WAIT, ShardHealth::Recovering),
            false => (&mut self.fill_reported_at, FILL_WAIT / 4, ShardHealth::Repairing),
        };
        let deadline = *reported_at.get_or_insert(now) + wait;
        let is_awaited = |health| health == awaited || health == ShardHealth::Recovering;
        if is_progress && now < deadline && self.iter_health(next).any(is_awaited) {
            return Some(deadline);
        }
        (self.takeover_reported_at, self.fill_reported_at) = (None, None);
        self.shards.retain(|shard| {
            next.assignments[shard.to_index()].get_health() != ShardHealth::Redundant
        });
        None
    }

    fn iter_health(&self, table: &Table) -> impl Iterator<Item = ShardHealth> {
        self.shards.iter().map(|shard| table.assignments[shard.to_index()].get_health())
    }
}
