//! The shards that one table change has moved. Their reports share one change too, and they take
//! their next step together, because a change costs every node and a pause holds up all steps.

use std::time::Duration;

use crate::id::ShardId;
use crate::placement::{ShardHealth, Table, TableDelta};
use crate::time::Instant;

/// How long a paused shard's report waits for those of the others. Each change that ends a pause makes
/// every node compile its routes again, and steps continue only after the last.
const MIN_TAKEOVER_WAIT: Duration = Duration::from_millis(10);
const TAKEOVER_WAIT_PER_MEMBER: Duration = Duration::from_micros(500);
/// How long a shard that commits waits for the others' standbys.
const FILL_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Batch {
    shards: Vec<ShardId>,
    started_at: Instant,
    /// Since when a takeover has been reported and not recorded.
    takeover_reported_at: Option<Instant>,
}

impl Batch {
    /// `delta` moves `shards`, and the batch includes those whose witnesses it replaces.
    pub fn new(now: Instant, mut shards: Vec<ShardId>, delta: &TableDelta) -> Self {
        shards.extend(delta.witnesses.iter().map(|(shard, ..)| *shard));
        shards.sort_unstable();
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
        let wait = MIN_TAKEOVER_WAIT.max(TAKEOVER_WAIT_PER_MEMBER * table.members.len() as u32);
        let (deadline, awaited) = match has_takeover {
            true => (*self.takeover_reported_at.get_or_insert(now) + wait, ShardHealth::Recovering),
            false => (self.started_at + FILL_WAIT, ShardHealth::Repairing),
        };
        let is_awaited = |health| health == awaited || health == ShardHealth::Recovering;
        if is_progress && now < deadline && self.iter_health(next).any(is_awaited) {
            return Some(deadline);
        }
        self.takeover_reported_at = None;
        self.shards.retain(|shard| {
            next.assignments[shard.to_index()].get_health() != ShardHealth::Redundant
        });
        None
    }

    fn iter_health(&self, table: &Table) -> impl Iterator<Item = ShardHealth> {
        self.shards.iter().map(|shard| table.assignments[shard.to_index()].get_health())
    }
}
